"""Connected store 1 has a round trip of 600 ms, and one of its tills sells five times a second. Its service desk loads
a card, blocks a card by its gift_card_key, blocks a mistyped code, and credits an account that store 2 has blocked.

Expected: the first two succeed within 10 s of retries, and the others are refused. CONTROL=1 has a round trip of 40 ms.
"""

import threading
import time

from harness import IS_CONTROL, assert_outcome, require_accepted, require_precondition, run_scenario


def sell_continuously(chain):
    while True:
        chain.post_sale(1, "tea", till="2")
        time.sleep(0.2)


def run_test(chain):
    chain.create_item("tea", 100_000)
    chain.import_accounts(["1001"], 1000, 2)
    cards = [("6035710000001234", 5000), ("6035710000009876", 0)]
    chain.run_command("import gift-cards", chain.write_csv("code,balance", cards))
    lost_card_key = next(row["gift_card_key"] for row in chain.read_hub_list("/v1/balances") if row["balance"] == 5000)
    for store in ("1", "2"):
        options = ["--store", store, "--scopes", "read,till,points,gift_cards"]
        chain.till_tokens[store] = chain.run_command("credentials add-token", *options, "desk").stdout.strip()
    time.sleep(3)
    require_accepted(chain.post_operation(2, "account-blocks", account="1001"))
    chain.run_command("cluster shape", "--stores", 1, "--rtt-ms", 40 if IS_CONTROL else 600, "--mbit", 100)
    threading.Thread(target=sell_continuously, args=(chain,), daemon=True).start()
    time.sleep(3)

    cases = [
        ("gift-card-loads", {"code": "6035710000009876", "amount": 100}, 201),
        ("gift-card-blocks", {"gift_card_key": lost_card_key}, 201),
        ("gift-card-blocks", {"code": "6035710000001243"}, "unknown_gift_card"),
        ("point-adjustments", {"account": "1001", "points": 5, "reason": "goodwill"}, "account_blocked"),
    ]
    failures = []
    for endpoint, fields, expected_result in cases:
        response = chain.post_operation(1, endpoint, timeout_s=10, **fields)
        require_precondition(chain.read_mode(1) == "connected", "store 1 is not connected")
        result = response.status if response.is_accepted else response.body.get("code")
        if result != expected_result:
            failures.append(f"{endpoint} {fields} got {result}, expected {expected_result}")
    assert_outcome(not failures, "; ".join(failures))


run_scenario(run_test, store_count=2)
