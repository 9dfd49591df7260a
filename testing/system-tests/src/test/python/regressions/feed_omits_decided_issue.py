"""A connected store on a link with a round trip of 100 ms sells, and issues gift cards. No fault is needed.
After each acknowledged issue, a consumer reads /v1/balances, and then the feed up to its last page.
Promise: H15 (if lagging_stores is empty, the consumer has everything that the balances included when it asked).
Expected: the feed has an issue for each card in the balances, or lagging_stores names the store.
CONTROL=1 posts deliveries in place of issues, and compares the item's balance.
"""

import random
import time

from harness import IS_CONTROL, assert_outcome, import_product, post_line, read_balance, run_scenario

ROUND_COUNT = 60
AMOUNT = 50
OPERATION_TYPE = "delivery" if IS_CONTROL else "gift_card_issue"


def read_ledger_total(chain):
    if IS_CONTROL:
        return read_balance(chain, "milk")
    return sum(entry["balance"] for entry in chain.read_hub_list("/v1/balances"))


def run_test(chain):
    chain.create_item("tea", 1000)
    import_product(chain, "milk")
    chain.run_command("cluster shape", "--stores", 1, "--rtt-ms", 100)
    cursor, feed_total = "0", 0

    def is_falsely_complete():
        nonlocal cursor, feed_total
        ledger_total = read_ledger_total(chain)
        page = chain.read_hub(f"/v1/feed?after={cursor}")
        cursor = page["cursor"]
        feed_total += AMOUNT * sum(entry["data"].get("type") == OPERATION_TYPE for entry in page["entries"])
        return page["lagging_stores"] == [] and feed_total < ledger_total

    for round_number in range(1, ROUND_COUNT + 1):
        post_line(chain, 1, "sales", "tea", 1)
        time.sleep(random.uniform(0, 1))
        if IS_CONTROL:
            post_line(chain, 1, "deliveries", "milk", AMOUNT)
        else:
            chain.issue_gift_card(1, AMOUNT)
        deadline = time.monotonic() + 60
        while feed_total < round_number * AMOUNT:
            assert_outcome(time.monotonic() < deadline, f"the feed lacks a {OPERATION_TYPE} after 60 s")
            assert_outcome(
                not is_falsely_complete(),
                f"round {round_number}: lagging_stores is empty, but the balances have {round_number * AMOUNT} "
                f"and the feed {feed_total}",
            )
            time.sleep(0.02)


run_scenario(run_test, shard_count=2)
