"""A salvage deducts a sale that a stock row already includes, so the audit names the item. The hubs are then moved.

Expected: the audit does not pass while the balance is wrong. CONTROL=1 only restarts the hubs.
"""

import shutil

from harness import (
    HOST,
    IS_CONTROL,
    assert_outcome,
    import_product,
    import_stock,
    post_line,
    read_balance,
    require_precondition,
    run_scenario,
    wait_for_settlement,
    wait_until,
)


def run_test(chain):
    import_product(chain, "tea")
    post_line(chain, 1, "deliveries", "tea", 100)
    wait_for_settlement(chain, 1)
    chain.cut_store(1)
    post_line(chain, 1, "sales", "tea", 30)

    leader = chain.find_leader(1)
    chain.kill_nodes(chain.list_store_nodes(1))
    disk_directory = shutil.copytree(chain.get_data_directory(leader), chain.work_directory / "found" / leader)
    for node_id in chain.list_store_nodes(1):
        shutil.rmtree(chain.get_data_directory(node_id))
    chain.heal_store(1)
    chain.run_command("store rebuild", "--store", 1)
    chain.refresh_nodes()
    import_stock(chain, "tea", {1: 70})
    wait_for_settlement(chain, 1)
    chain.run_command("store salvage", "--from", disk_directory)
    audit = chain.run_command("audit", check=False)
    require_precondition(audit.returncode == 1 and "tea" in audit.stdout, f"the audit omits tea: {audit.stdout}")

    node_ids = chain.list_nodes("hub-")
    chain.run_command("cluster stop", *node_ids)
    if not IS_CONTROL:
        for node_id in node_ids:
            data_directory = chain.get_data_directory(node_id)
            copy = shutil.copytree(data_directory, chain.work_directory / node_id)
            shutil.rmtree(data_directory)
            copy.rename(data_directory)
        chain.run_command("host trust", "--host", HOST, "--node", ",".join(node_ids))
    chain.start_nodes(node_ids)
    chain.wait_for_mode(1, "connected")
    wait_for_settlement(chain, 1)

    has_audit_passed = wait_until(lambda: chain.run_command("audit", check=False).returncode == 0, 15)
    balance = read_balance(chain, "tea")
    assert_outcome(balance == 70 or not has_audit_passed, f"the audit exits 0 with a balance of {balance}, expected 70")


run_scenario(run_test)
