"""Store 2 issues a card and is cut off. Head office imports 60,000 products, and store 1 then blocks the card.
Store 2 reconnects at 256 kbit/s, and the card pays there 5 s after the store has left the mode partitioned.

Expected: the payment is refused, because a store can spend a blocked card only until its heal.
CONTROL=1 omits the import.
"""

import hashlib
import time

from harness import IS_CONTROL, assert_outcome, require_accepted, require_precondition, run_scenario, wait_until

PRODUCT_COUNT = 60_000


def run_test(chain):
    chain.create_item("tea", 1000)
    options = ["--store", "1", "--scopes", "read,gift_cards"]
    chain.till_tokens["1"] = chain.run_command("credentials add-token", *options, "desk").stdout.strip()
    code = chain.issue_gift_card(2, 5000)
    chain.cut_store(2)
    if not IS_CONTROL:
        skus = ("P" + hashlib.sha256(str(index).encode()).hexdigest()[:12] for index in range(PRODUCT_COUNT))
        rows = ((sku, sku, "each", 10) for sku in skus)
        chain.run_command("import products", chain.write_csv("sku,name,unit,stock", rows))
    require_accepted(chain.post_operation(1, "gift-card-blocks", code=code))
    chain.run_command("cluster shape", "--stores", 2, "--rtt-ms", 40, "--mbit", 0.256)
    chain.heal_store(2)
    has_reconnected = wait_until(lambda: chain.read_mode(2) in ("recovery", "connected"))
    require_precondition(has_reconnected, "store 2 is still partitioned")
    time.sleep(5)

    sale = chain.post_sale(2, "tea", gift_card={"code": code, "amount": 5000})
    assert_outcome(sale.body.get("code") == "gift_card_blocked", f"a payment with the blocked card got {sale}")


run_scenario(run_test, store_count=2)
