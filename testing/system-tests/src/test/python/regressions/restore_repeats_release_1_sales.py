"""A consumer reads sales from release 0.1.0. The chain is upgraded, and restored from a copy that lacks them.

The consumer must get none of them under a second id, and must get the later sales that it has not read.

RELEASE_1_ESCROW must name the launcher of release 0.1.0.
"""

import os

import harness
from feed_support import SALE_COUNT, assert_sale_count, consume_sales_after_copy, restore_copy
from harness import import_product, run_scenario


def run_test(chain):
    import_product(chain, "tea", 100)
    consumer = consume_sales_after_copy(chain)
    chain.record_sales(1, "tea", SALE_COUNT)
    chain.upgrade_cluster("--no-backup")
    restore_copy(chain)
    chain.run_command("audit")
    detail = chain.send_to_hub("GET", f"/v1/feed?after={consumer.cursor}").body["detail"]
    harness.assert_outcome("reload the balances" in detail, f"the 409 does not name the remedy: {detail}")
    assert_sale_count(consumer, 2 * SALE_COUNT)


harness.ESCROW = os.environ["RELEASE_1_ESCROW"]
run_scenario(run_test)
