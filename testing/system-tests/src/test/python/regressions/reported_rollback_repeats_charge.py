"""Hubs without a repository are reverted, without 'host trust', to a snapshot in which a charge was pending.

The store is connected, and has sold since.
Expected: a supplier that cannot deduplicate executes the charge once, a hub logs the cause, and 'host trust' puts the
charge in doubt. CONTROL=1 only restarts the hubs.
"""

from charge_support import (
    SUPPLIER_OPTIONS,
    assert_single_execution,
    execute_charge_after_snapshot,
    revert_hubs,
    wait_for_charge,
)
from harness import HOST, IS_CONTROL, assert_outcome, run_scenario, wait_for_settlement


def run_test(chain):
    chain.create_item("tea", 10)
    execute_charge_after_snapshot(chain)
    chain.record_sales(1, "tea", 1)
    wait_for_settlement(chain, 1)
    revert_hubs(chain)
    assert_single_execution()
    node_ids = chain.list_nodes("hub-")
    has_error = any("run on old disks" in chain.read_log(node_id) for node_id in node_ids)
    assert_outcome(has_error != IS_CONTROL, f"has_error is {has_error} for the hubs' logs")
    if IS_CONTROL:
        return

    chain.run_command("cluster stop", *node_ids)
    chain.run_command("host trust", "--host", HOST, "--node", ",".join(node_ids))
    chain.start_nodes(node_ids)
    chain.wait_for_resets()
    wait_for_charge(chain, "state", "in_doubt")
    assert_single_execution(timeout_s=0)


run_scenario(run_test, store_count=1, cluster_options=(*SUPPLIER_OPTIONS, "--no-backup"))
