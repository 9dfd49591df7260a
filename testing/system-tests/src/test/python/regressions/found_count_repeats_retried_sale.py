"""A store has 20 units. In a cut it sells 5, counts 15, and is lost. The till retries the sale at the rebuilt store.
Then a disk is found and salvaged.

Expected: the balance is 15, because the count already reflects the sale.
CONTROL=1 omits the retry.
"""

import shutil

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_balance,
    run_scenario,
    wait_for_settlement,
)


def run_test(chain):
    create_located_item(chain, "tea", {1: 20})
    wait_for_settlement(chain, 1)
    chain.cut_store(1)
    sale = post_line(chain, 1, "sales", "tea", 5)
    post_line(chain, 1, "counts", "tea", 15, corrects=None)
    leader = chain.find_leader(1)
    chain.kill_nodes(chain.list_store_nodes(1))
    disk = shutil.copytree(chain.get_data_directory(leader), chain.work_directory / "found" / leader)
    for node_id in chain.list_store_nodes(1):
        shutil.rmtree(chain.get_data_directory(node_id))
    chain.heal_store(1)
    chain.run_command("store rebuild", "--store", 1)
    chain.refresh_nodes()
    chain.wait_for_mode(1, "connected")
    if not IS_CONTROL:
        post_line(chain, 1, "sales", "tea", 5, till=sale["till"], sequence=sale["sequence"])
    chain.run_command("store salvage", "--from", disk)
    wait_for_settlement(chain, 1)
    balance, audit = read_balance(chain, "tea"), chain.run_command("audit", check=False)
    assert_outcome(balance == 15, f"the balance is {balance}, expected 15: {audit.stdout}")


run_scenario(run_test)
