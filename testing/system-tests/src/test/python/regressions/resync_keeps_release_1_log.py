"""A store stays at format version 1, because one node is down. The hubs are restored twice, each time with a resync.

The first resync must not delete the store's log, from which the second merges the sales since the backup.

RELEASE_1_ESCROW must name the launcher of release 0.1.0.
"""

import os

import harness
from feed_support import CURRENT_ESCROW, SALE_COUNT
from harness import assert_outcome, import_product, read_balance, run_scenario


def run_test(chain):
    import_product(chain, "tea", 100)
    chain.back_up_hubs()
    receipts = chain.record_sales(1, "tea", SALE_COUNT)
    chain.wait_for_merge(1)
    stopped_node = chain.list_store_nodes(1)[-1]
    chain.run_command("cluster stop", *chain.nodes)
    harness.ESCROW = CURRENT_ESCROW
    chain.start_nodes([node_id for node_id in chain.nodes if node_id != stopped_node])
    chain.restore_hubs()
    chain.resync_stores("--catalog-only")
    print(chain.resync_stores(check=False).stderr)
    receipts += chain.record_sales(1, "tea", SALE_COUNT)
    chain.start_nodes([stopped_node])
    chain.restore_hubs()
    resync = chain.resync_stores(check=False)
    assert_outcome(resync.returncode == 0, f"the second resync failed: {resync.stderr}")
    chain.assert_recorded_once(1, receipts)
    balance = read_balance(chain, "tea")
    assert_outcome(balance == 100 - len(receipts), f"the balance is {balance} after {len(receipts)} sales of 100 units")


harness.ESCROW = os.environ["RELEASE_1_ESCROW"]
run_scenario(run_test)
