"""A store stays at format version 1, because one node is down. The hubs are restored twice from one copy.

The first restore must not delete the store's log, from which the second merges the sales since the copy.

RELEASE_1_ESCROW must name the launcher of release 0.1.0.
"""

import os

import harness
from feed_support import SALE_COUNT
from harness import assert_outcome, import_product, read_balance, run_scenario


def run_test(chain):
    import_product(chain, "tea", 100)
    chain.copy_hubs()
    receipts = chain.record_sales(1, "tea", SALE_COUNT)
    chain.wait_for_merge(1)
    stopped_node = chain.list_store_nodes(1)[-1]
    chain.run_command("cluster stop", *chain.nodes)
    harness.ESCROW = harness.CURRENT_ESCROW
    chain.run_command("host migrate", "--host", harness.HOST, *harness.OLD_LIB_OPTIONS)
    chain.start_nodes([node_id for node_id in chain.nodes if node_id != stopped_node])
    chain.restore_hub_copy()
    receipts += chain.record_sales(1, "tea", SALE_COUNT)
    chain.start_nodes([stopped_node])
    chain.restore_hub_copy()
    chain.wait_for_resets()
    chain.assert_recorded_once(1, receipts)
    balance = read_balance(chain, "tea")
    assert_outcome(balance == 100 - len(receipts), f"the balance is {balance} after {len(receipts)} sales of 100 units")


harness.ESCROW = os.environ["RELEASE_1_ESCROW"]
run_scenario(run_test)
