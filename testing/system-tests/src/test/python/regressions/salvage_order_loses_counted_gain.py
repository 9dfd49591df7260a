"""A store with a record of 30 counts 36 in a cut, and is rebuilt. It sells 20 in a second cut, is rebuilt again, and
sells 13. The disk of the second cut is salvaged, and then that of the first.

Expected: the record and the balance are 3. CONTROL=1 salvages the disks in the order of their cuts.
"""

import shutil

from harness import (
    IS_CONTROL,
    assert_outcome,
    import_product,
    post_line,
    read_balance,
    read_store_item,
    run_scenario,
    wait_for_settlement,
)


def rebuild_store(chain, name):
    """Return the directory of a disk from before the rebuild."""
    leader = chain.find_leader(1)
    chain.kill_nodes(chain.list_store_nodes(1))
    disk_directory = shutil.copytree(chain.get_data_directory(leader), chain.work_directory / name / leader)
    for node_id in chain.list_store_nodes(1):
        shutil.rmtree(chain.get_data_directory(node_id))
    chain.heal_store(1)
    chain.run_command("store rebuild", "--store", 1)
    chain.refresh_nodes()
    wait_for_settlement(chain, 1)
    return disk_directory


def run_test(chain):
    import_product(chain, "tea")
    post_line(chain, 1, "deliveries", "tea", 30)
    wait_for_settlement(chain, 1)
    chain.cut_store(1)
    post_line(chain, 1, "counts", "tea", 36, corrects=None)
    first_disk = rebuild_store(chain, "first")
    chain.cut_store(1)
    post_line(chain, 1, "sales", "tea", 20)
    second_disk = rebuild_store(chain, "second")
    post_line(chain, 1, "sales", "tea", 13)
    wait_for_settlement(chain, 1)

    for disk_directory in (first_disk, second_disk) if IS_CONTROL else (second_disk, first_disk):
        chain.run_command("store salvage", "--from", disk_directory)
        chain.refresh_nodes()
    wait_for_settlement(chain, 1)
    actual = (read_store_item(chain, 1, "tea")["stock"], read_balance(chain, "tea"))
    assert_outcome(actual == (3, 3), f"the record and the balance are {actual}, expected (3, 3)")


run_scenario(run_test)
