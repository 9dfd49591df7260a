"""A recall that precedes a refund of points removes the refund from the slice, as the store's link fails.

Expected: a refund joins the slice at once (docs/rules.md), so the partitioned store accepts a redemption of it.
With CONTROL=1, store 2 redeems nothing.
"""

from harness import IS_CONTROL, assert_outcome, cut_outbound_direction, require_accepted, run_scenario, void_sale
from harness import wait_for_settlement


def run_recall_after_points_refund(chain):
    require_accepted(chain.send_to_hub("PUT", "/v1/settings", {"roaming_allowance_cap": 0, "reclaim_policy": "none"}))
    chain.import_accounts(["42"], 500, 1)

    def redeem_points(store, points):
        return chain.post_operation(store, "sales", lines=[], account="42", redeem_points=points)

    receipt = require_accepted(redeem_points(1, 400))
    wait_for_settlement(chain, 1)
    cut_outbound_direction(chain, 1)
    void_sale(chain, receipt)
    if not IS_CONTROL:
        redeem_points(2, 100)
    chain.wait_for_mode(1, "partitioned")
    sale = redeem_points(1, 400)
    assert_outcome(sale.is_accepted, f"a redemption of the refunded 400 got {sale.status} {sale.body}")


run_scenario(run_recall_after_points_refund, store_count=2)
