"""A store sells in a cut, loses its disks, and is rebuilt. Its counted stock is loaded with a stock import, whose row
acts as the item's first count. A disk with the sale is found and salvaged.

Expected: the sale is not deducted twice. CONTROL=1 posts the same quantity as a count at the store.
"""

import shutil

from harness import (
    IS_CONTROL,
    assert_outcome,
    import_product,
    import_stock,
    post_line,
    read_balance,
    run_scenario,
    wait_for_settlement,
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
    if IS_CONTROL:
        post_line(chain, 1, "counts", "tea", 70)
    else:
        import_stock(chain, "tea", {1: 70})
    wait_for_settlement(chain, 1)
    assert_outcome(read_balance(chain, "tea") == 70, "the balance before the salvage is not 70")

    chain.run_command("store salvage", "--from", disk_directory)
    audit = chain.run_command("audit", check=False)
    balance = read_balance(chain, "tea")
    assert_outcome(balance == 70, f"the balance is {balance}, expected 70; the audit exits {audit.returncode}")


run_scenario(run_test)
