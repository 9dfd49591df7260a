"""A consumer reads sales from release 0.1.0. The chain is upgraded, and restored twice from a copy that lacks them.

The consumer must get none of them under a second id.

RELEASE_1_ESCROW must name the launcher of release 0.1.0.
"""

import os

import harness
from feed_support import SALE_COUNT, assert_sale_count, consume_sales_after_copy, restore_copy
from harness import import_product, run_scenario


def run_test(chain):
    import_product(chain, "tea", 100)
    consumer = consume_sales_after_copy(chain)
    chain.upgrade_cluster("--no-backup")
    for _ in range(2):
        restore_copy(chain)
    assert_sale_count(consumer, SALE_COUNT)


harness.ESCROW = os.environ["RELEASE_1_ESCROW"]
run_scenario(run_test)
