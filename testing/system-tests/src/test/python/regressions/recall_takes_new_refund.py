"""A recall that precedes a gift-card refund removes the refund from the slice, as the store's link fails.

Expected: a refund joins the slice at once (docs/rules.md), so the partitioned store accepts a payment of it.
With CONTROL=1, store 2 does not borrow.
"""

from harness import IS_CONTROL, assert_outcome, cut_outbound_direction, require_accepted, run_scenario, void_sale
from harness import wait_for_settlement


def run_recall_after_refund(chain):
    code = chain.issue_gift_card(1, 500)

    def post_payment(store, amount):
        return chain.post_operation(store, "sales", lines=[], gift_card={"code": code, "amount": amount})

    receipt = require_accepted(post_payment(1, 400))
    wait_for_settlement(chain, 1)
    cut_outbound_direction(chain, 1)
    void_sale(chain, receipt)
    if not IS_CONTROL:
        post_payment(2, 10)
    chain.wait_for_mode(1, "partitioned")
    sale = post_payment(1, 400)
    assert_outcome(sale.is_accepted, f"a payment of the refunded 400 got {sale.status} {sale.body}")


run_scenario(run_recall_after_refund, store_count=2)
