"""An adjustment stocks a flash-sale item with 20 units. After the upgrade, a store counts 10 and sells 30 in hand.

stock.md excludes such an item from finds unless a gain precedes its first adjustment, so the sale must be refused.
RELEASE_ESCROW must name the launcher of an earlier release. CONTROL=1 runs every step on this build.
"""

import os

import harness
from harness import IS_CONTROL, assert_outcome, post_line, run_scenario, wait_for_settlement

if not IS_CONTROL:
    harness.ESCROW = os.environ["RELEASE_ESCROW"]


def check_launch(chain):
    chain.create_item("console", 20)
    chain.upgrade_cluster()
    wait_for_settlement(chain, 1)
    post_line(chain, 1, "counts", "console", 10)
    wait_for_settlement(chain, 1)
    sale = chain.post_sale(1, "console", 30, goods_in_hand=True)
    assert_outcome(sale.status == 409, f"a sale of 30 of 20 units got {sale.status} {sale.body}, expected 409")


run_scenario(check_launch)
