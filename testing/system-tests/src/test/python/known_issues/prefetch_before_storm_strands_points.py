"""A member with 1,000 points and the home store 1 has the card scanned at store 2, whose till prefetches.

Half a second later, both stores are cut off. After the reclaim delay, the member pays at the connected store 3.
Expected, by docs/loyalty.md: store 3 accepts 100 points. CONTROL=1 omits the prefetch.
May pass by chance.
"""

import time

from harness import IS_CONTROL, assert_outcome, cut_outbound_direction, require_accepted, run_scenario


def run_test(chain):
    chain.import_accounts(["1001"], 1000, 1)
    if not IS_CONTROL:
        require_accepted(chain.send_to_store(2, "POST", "/v1/prefetch", {"account": "1001"}))
    time.sleep(0.5)
    for store in (1, 2):
        cut_outbound_direction(chain, store)
    chain.run_command("cluster cut", "--stores", "1,2")
    time.sleep(25)

    view = require_accepted(chain.send_to_store(3, "GET", "/v1/accounts/1001"))
    sale = chain.post_operation(3, "sales", lines=[], account="1001", redeem_points=100)
    assert_outcome(
        sale.is_accepted,
        f"store 3 is {view['mode']} and shows a balance of {view['balance']}, but a redemption of 100 got "
        f"{sale.status} {sale.body.get('cause')} with {sale.body.get('available')} available",
    )


run_scenario(run_test, store_count=3)
