"""Store 1 takes 100 from a gift card of 1,000, and store 2 requests 2,000 before that is reported.

The refusal's `available` must be 900, and a payment of it must be accepted.
"""

from harness import assert_outcome, require_accepted, run_scenario

CARD_COUNT = 10


def pay_by_card(chain, store, code, amount):
    return chain.post_operation(store, "sales", lines=[], gift_card={"code": code, "amount": amount})


def check_available_is_obtainable(chain):
    for _ in range(CARD_COUNT):
        code = chain.issue_gift_card(1, 1000)
        require_accepted(pay_by_card(chain, 1, code, 100))
        refusal = pay_by_card(chain, 2, code, 2000).body
        assert_outcome((refusal["available"], refusal["cause"]) == (900, "exhausted"), f"the refusal is {refusal}")
        payment = pay_by_card(chain, 2, code, 900)
        assert_outcome(payment.is_accepted, f"a payment of 900 got {payment}")


run_scenario(check_available_is_obtainable, store_count=2)
