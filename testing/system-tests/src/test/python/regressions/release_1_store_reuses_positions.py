"""A consumer reads sales from release 0.1.0. After an upgrade, the hubs and the store both lose them.

The store records other sales at their positions after the restore, before it reaches a hub. The consumer needs them.

RELEASE_1_ESCROW must name the launcher of release 0.1.0.
"""

import os

import harness
from feed_support import SALE_COUNT, assert_sale_count, consume_sales_after_copy
from harness import import_product, run_scenario


def run_test(chain):
    import_product(chain, "tea", 100)
    node_ids = chain.list_store_nodes(1)
    chain.take_vm_snapshot(node_ids)
    consumer = consume_sales_after_copy(chain)
    chain.upgrade_cluster("--no-backup")
    chain.cut_store(1)
    chain.revert_to_vm_snapshot(node_ids)
    chain.restore_hub_copy()
    consumer.read_new_entries()
    chain.record_sales(1, "tea", SALE_COUNT)
    chain.heal_store(1)
    chain.wait_for_mode(1, "connected")
    chain.run_command("store salvage")
    assert_sale_count(consumer, 2 * SALE_COUNT)


harness.ESCROW = os.environ["RELEASE_1_ESCROW"]
run_scenario(run_test)
