"""A salvaged count with a loss frees the reserve of a later, merged count.

Trigger: store 1 has a record of 20, and store 2 has 30. In a cut, store 1 counts 5, and loses its disks. After the
rebuild it sells 35 without goods_in_hand, so its customer awaits 30, and counts 0. A disk is then salvaged.
Expected: the balance is 0, and store 2 cannot sell 15. CONTROL=1 heals store 1 instead.
"""

import shutil

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_balance,
    reconnect_store,
    run_scenario,
    wait_for_settlement,
)


def run_test(chain):
    create_located_item(chain, "tea", {1: 20, 2: 30})
    wait_for_settlement(chain, 1)
    chain.cut_store(1)
    post_line(chain, 1, "counts", "tea", 5, corrects=None)
    if not IS_CONTROL:
        leader = chain.find_leader(1)
        chain.kill_nodes(chain.list_store_nodes(1))
        disk = shutil.copytree(chain.get_data_directory(leader), chain.work_directory / "found" / leader)
        for node_id in chain.list_store_nodes(1):
            shutil.rmtree(chain.get_data_directory(node_id))
        chain.heal_store(1)
        chain.run_command("store rebuild", "--store", 1)
        chain.refresh_nodes()
    reconnect_store(chain, 1)
    post_line(chain, 1, "sales", "tea", 35)
    post_line(chain, 1, "counts", "tea", 0, corrects=None)
    wait_for_settlement(chain, 1)
    if not IS_CONTROL:
        chain.run_command("store salvage", "--from", disk)
        wait_for_settlement(chain, 1)
    balance, recounts = read_balance(chain, "tea"), chain.read_hub_list("/v1/recounts")
    status = chain.post_sale(2, "tea", 15).status
    assert_outcome(
        (balance, status) == (0, 409),
        f"the balance is {balance}, expected 0; store 2's sale of 15 got {status}; recounts: {recounts}",
    )


run_scenario(run_test, store_count=2)
