"""An item has 1,000 unlocated units. A rollback loses a delivery of 50, and the store counts 48. The salvage of the
old disk corrects the balance.

A restore, and another salvage of that disk, must keep that balance. CONTROL=1 omits the count.
"""

import shutil

from harness import (
    IS_CONTROL,
    assert_outcome,
    import_product,
    post_line,
    read_balance,
    reconnect_store,
    run_scenario,
    wait_for_settlement,
)


def run_restore_after_salvage(chain):
    import_product(chain, "tea", 1_000)
    chain.cut_store(1)
    node_ids = chain.list_store_nodes(1)
    chain.take_vm_snapshot(node_ids)
    post_line(chain, 1, "deliveries", "tea", 50)
    leader = chain.find_leader(1)
    old_directory = chain.work_directory / "old" / leader
    with chain.pause_nodes([leader]):
        shutil.copytree(chain.get_data_directory(leader), old_directory)
    chain.revert_to_vm_snapshot(node_ids)
    if not IS_CONTROL:
        post_line(chain, 1, "counts", "tea", 48)
    reconnect_store(chain, 1)
    chain.run_command("store salvage", "--from", old_directory)
    wait_for_settlement(chain, 1)
    expected = read_balance(chain, "tea")
    chain.restore_hubs()
    chain.wait_for_resets()
    chain.run_command("store salvage", "--from", old_directory)
    wait_for_settlement(chain, 1)
    item = chain.read_hub("/v1/items/tea")
    audit = chain.run_command("audit", check=False)
    assert_outcome(item["on_hand"] == expected, f"expected {expected}; audit exit code {audit.returncode}; {item}")


run_scenario(run_restore_after_salvage)
