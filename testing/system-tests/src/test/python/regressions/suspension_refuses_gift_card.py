"""Shard 1 has no quorum. Store 1 keeps selling standby units of an item that store 2 holds in a cut.
Meanwhile, customers at store 1 pay with valid gift cards of the healthy shard 2, which store 3 has issued.
Expected (docs/rules.md): store 1 borrows from the shard that it still reaches, and accepts each card.
CONTROL=1 omits the standby sales.
"""

import random
import re
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import (
    IS_CONTROL,
    assert_outcome,
    require_accepted,
    require_precondition,
    run_scenario,
    wait_for_propagation,
    wait_for_settlement,
)

RTT_MS = 300
STANDBY_SALE_RATE = 10
CARD_COUNT = 24
SKUS = [f"item-{index}" for index in range(60)]


def read_epoch(chain):
    logs = "".join(map(chain.read_log, chain.list_store_nodes(1)))
    return max(map(int, re.findall(r"shard 2 is \w+ in epoch (\d+)", logs)))


def pay_by_card(chain, code, amount):
    return chain.post_operation(1, "sales", lines=[], gift_card={"code": code, "amount": amount})


def count_refused_cards(chain, skus, codes):
    chain.run_command("cluster shape", "--stores", "1,3", "--rtt-ms", RTT_MS, "--mbit", 100)
    chain.cut_store(2)
    require_accepted(chain.post_operation(1, "sales", lines=[{"sku": sku, "quantity": 10} for sku in skus]))
    time.sleep(1)
    stop_event, outcomes, first_epoch = threading.Event(), Counter(), read_epoch(chain)

    def sell_units(quantity):
        status = chain.post_sale(1, random.choice(skus), quantity).status
        outcomes[quantity, status] += 1

    def generate_sales(rate, quantity):
        while rate and not stop_event.wait(random.expovariate(rate)):
            executor.submit(sell_units, quantity)

    with ThreadPoolExecutor(150) as executor:
        executor.submit(generate_sales, 0 if IS_CONTROL else STANDBY_SALE_RATE, 1)
        futures = []
        for code in codes:
            time.sleep(0.2)
            futures.append(executor.submit(pay_by_card, chain, code, 900))
        refusals = [future.result().body for future in futures if not future.result().is_accepted]
        stop_event.set()
    epoch_count = read_epoch(chain) - first_epoch
    print(f"refused {len(refusals)}, epochs {epoch_count}", dict(outcomes))
    print(Counter((refusal.get("code"), refusal.get("cause")) for refusal in refusals))
    chain.heal_store(2)
    time.sleep(2)
    return len(refusals)


def check_card_payments(chain):
    rows = [{"sku": sku, "name": sku, "unit": "each", "stock": 0} for sku in SKUS]
    require_accepted(chain.send_to_hub("POST", "/v1/imports/products", {"rows": rows}))
    rows = [{"store": store, "sku": sku, "stock": 10 * store} for sku in SKUS for store in (1, 2)]
    require_accepted(chain.send_to_hub("POST", "/v1/imports/stock", {"rows": rows}))
    wait_for_propagation(chain)
    with ThreadPoolExecutor(200) as executor:
        codes = list(executor.map(lambda _: chain.issue_gift_card(3, 1000), range(3 * CARD_COUNT)))
    wait_for_settlement(chain, 3)
    chain.kill_nodes(["hub-1-1", "hub-2-1"])
    chain.wait_for_mode(1, "partitioned")
    with ThreadPoolExecutor(200) as executor:
        items = executor.map(lambda sku: chain.send_request("hub-1-2", "GET", f"/v1/items/{sku}"), SKUS)
        payments = executor.map(lambda code: pay_by_card(chain, code, 1), codes)
        skus = [sku for sku, item in zip(SKUS, items) if item.is_accepted]
        codes = [code for code, payment in zip(codes, payments) if payment.is_accepted]

        def move_slice_to_lender(code):
            receipt = chain.post_operation(3, "sales", lines=[], gift_card={"code": code, "amount": 999})
            original = {"till": "1", "sequence": require_accepted(receipt)["sequence"]}
            require_accepted(chain.post_operation(3, "voids", original=original))

        list(executor.map(move_slice_to_lender, codes))
    require_precondition(len(codes) >= CARD_COUNT, f"only {len(codes)} cards belong to shard 2")
    refusal_count = count_refused_cards(chain, skus, codes[:CARD_COUNT])
    assert_outcome(refusal_count == 0, f"{refusal_count} of {CARD_COUNT} valid cards are refused")


run_scenario(check_card_payments, store_count=3, shard_count=2)
