"""A store forks and is salvaged. The hubs are restored, and all three intact disks of
the store are given
to `store rebuild --from`, or with RETIRE=1 to `store retire --lost --from`.
Expected: the sales of the salvaged log in preserved/ are in the ledger, or a command exits 1.
CONTROL=1 omits the salvage before the restore, so that the directory is not marked as salvaged.
"""

import os
import shutil
import time

from harness import IS_CONTROL, assert_outcome, get_identity, require_accepted, require_precondition, run_scenario
from harness import read_balance, wait_for_propagation, wait_until


def fork_store(chain, headers):
    """Return the receipts of both branches, and the id of the node that preserves the first."""
    chain.cut_store(1)
    intact_id = chain.find_leader(1)
    reverted_id, lagging_id = (node_id for node_id in chain.list_store_nodes(1) if node_id != intact_id)
    chain.take_vm_snapshot([reverted_id])
    chain.kill_nodes([lagging_id])
    receipts = chain.record_sales(1, "A", 20)
    time.sleep(1)
    chain.kill_nodes([intact_id])
    chain.revert_to_vm_snapshot([reverted_id])
    chain.start_nodes([lagging_id])
    receipts.append(require_accepted(chain.post_sale(1, "A")))
    chain.start_nodes([intact_id])
    has_preserved_log = wait_until(lambda: list_preserved_logs(chain, intact_id, headers))
    require_precondition(has_preserved_log, f"{intact_id} preserves no log")
    chain.heal_store(1)
    chain.wait_for_mode(1, "connected")
    return receipts, intact_id


def list_preserved_logs(chain, node_id, headers):
    return chain.send_request(node_id, "GET", "/internal/logs", None, headers).body.get("preserved_logs")


def run_and_print(chain, command, *arguments):
    result = chain.run_command(command, *arguments, check=False)
    print(">>>", command, "exit code", result.returncode, result.stdout, result.stderr, flush=True)
    return result.returncode


def check_disks_supply_salvaged_log(chain):
    chain.create_item("A", 1000)
    wait_for_propagation(chain)
    token = chain.run_command("credentials add-token", "--store", 1, "--scopes", "repair", "operator").stdout.strip()
    headers = {"Authorization": f"Bearer {token}"}
    receipts, intact_id = fork_store(chain, headers)
    if not IS_CONTROL:
        chain.run_command("store salvage")
        chain.assert_recorded_once(1, receipts)
        wait_until(lambda: list_preserved_logs(chain, intact_id, headers) == [], 30)
    node_ids = chain.list_store_nodes(1)
    chain.kill_nodes(node_ids)
    disks = [shutil.move(chain.get_data_directory(node_id), chain.work_directory / node_id) for node_id in node_ids]
    print(sorted(path.name for path in (chain.work_directory / intact_id / "preserved").iterdir()), flush=True)
    hub_ids = chain.list_nodes("hub-")
    chain.restore_hubs()
    require_precondition(wait_until(lambda: all(map(chain.is_ready, hub_ids))), "hubs are not ready")

    command = "store retire --lost" if os.environ.get("RETIRE") else "store rebuild"
    exit_code = run_and_print(chain, command, "--store", 1, "--from", *disks)
    audit_exit_code = run_and_print(chain, "audit")

    entry_counts = chain.count_ledger_entries(1)
    missing_count = sum(not entry_counts[get_identity(receipt)] for receipt in receipts)
    assert_outcome(
        not missing_count or exit_code,
        f"{missing_count} of {len(receipts)} acknowledged sales are missing, "
        f"and the balance is {read_balance(chain, 'A')}; "
        f"{command} exited with {exit_code}, audit with {audit_exit_code}; {chain.read_hub('/v1/discrepancies')}",
    )


run_scenario(check_disks_supply_salvaged_log, store_count=2 if os.environ.get("RETIRE") else 1)
