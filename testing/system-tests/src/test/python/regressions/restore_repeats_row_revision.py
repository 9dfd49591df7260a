"""A row of 0 clears a lost store's record. An old disk and then a newer one are salvaged, and each revises the row.

The hubs are restored, and both disks are given again in one command. A consumer that skips
known feed ids must have the ledger's adjustments. CONTROL=1 also gives both disks in one command before the restore.
"""

from feed_support import read_adjustments
from harness import IS_CONTROL, assert_outcome, create_located_item, import_stock, post_line, read_balance, run_scenario


def sell_and_copy_disk(chain, name):
    post_line(chain, 1, "sales", "tea", 20)
    leader = chain.find_leader(1)
    chain.take_vm_snapshot([leader])
    return (chain.work_directory / "vm-snapshot").rename(chain.work_directory / name) / leader


def sum_quantities(adjustment_by_id):
    return sum(adjustment["quantity"] for adjustment in adjustment_by_id.values())


def run_test(chain):
    create_located_item(chain, "tea", {1: 100, 2: 10})
    chain.cut_store(1)
    disk_directories = [sell_and_copy_disk(chain, name) for name in ("old", "new")]
    chain.destroy_nodes(chain.list_store_nodes(1))
    chain.run_command("store retire", "--store", 1, "--lost")
    import_stock(chain, "tea", {1: 0})
    if not IS_CONTROL:
        chain.run_command("store salvage", "--from", disk_directories[0])
    chain.run_command("store salvage", "--from", *disk_directories)
    consumed = read_adjustments(chain)

    chain.restore_hubs()
    chain.wait_for_resets(2)
    chain.run_command("store salvage", "--from", *disk_directories)
    current = read_adjustments(chain)
    print(consumed, current, read_balance(chain, "tea"), sep="\n")
    actual, expected = sum_quantities(current | consumed), sum_quantities(current)
    assert_outcome(actual == expected, f"the consumer's adjustments sum to {actual}, and the ledger's to {expected}")


run_scenario(run_test, store_count=2)
