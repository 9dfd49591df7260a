"""A store sells goods that it received in a cut, and keeps selling while its link heals. Some sales exceed its slices.
Expected (G7, P7, P8): it is connected within 60 s, and each accepted sale is in the ledger once.
CONTROL=1 omits the sales above the slices.
May pass by chance.
"""

import itertools
import random
import re
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, assert_outcome, require_accepted, run_scenario, wait_for_propagation

LINKS = [(300, 0.064, 10_000)]
SALE_RATE = 30
TIMEOUT_S = 62


def measure_heal(chain, skus, rtt_ms, mbit, backlog_count):
    chain.cut_store(1)
    chain.run_command("cluster shape", "--stores", 1, "--rtt-ms", rtt_ms, "--mbit", mbit)
    skus, sold_out_skus = skus[:800], skus[800:]
    require_accepted(chain.post_operation(1, "deliveries", lines=[{"sku": sku, "quantity": 500} for sku in skus]))
    stop_event, outcomes, receipts = threading.Event(), Counter(), []

    def sell_basket(line_count=1, short_fraction=0):
        is_short = random.random() < short_fraction
        lines = [{"sku": sku, "quantity": 1} for sku in random.sample(sold_out_skus if is_short else skus, line_count)]
        response = chain.post_operation(1, "sales", lines=lines, goods_in_hand=random.random() < 0.5)
        outcomes[response.status, response.body.get("mode"), is_short, bool(response.body.get("found_lines"))] += 1
        if response.is_accepted:
            receipts.append(response.body)

    def generate_sales():
        with ThreadPoolExecutor(100) as executor:
            while not stop_event.wait(random.expovariate(SALE_RATE)):
                executor.submit(sell_basket, 1, 0 if IS_CONTROL else 0.1)

    with ThreadPoolExecutor(32) as executor:
        list(executor.map(sell_basket, [8] * backlog_count))
    outcomes.clear()
    generator = threading.Thread(target=generate_sales)
    generator.start()
    chain.heal_store(1)
    start_time, samples = time.monotonic(), []
    while time.monotonic() - start_time < TIMEOUT_S and [mode for _, mode in samples[-20:]] != ["connected"] * 20:
        samples.append((round(time.monotonic() - start_time, 1), chain.read_mode(1)))
        time.sleep(0.1)
    stop_event.set()
    generator.join()
    changes = [next(group) for _, group in itertools.groupby(samples, lambda sample: sample[1])]
    epochs = dict(re.findall(r"shard (\d+) is \w+ in epoch (\d+)", chain.read_log(chain.find_leader(1))))
    print(rtt_ms, mbit, backlog_count, changes, epochs, dict(outcomes))
    print(re.findall(r"T([\d:.]{10}).*shard (\d+ is \w+ in epoch \d+)", chain.read_log(chain.find_leader(1))))
    chain.run_command("cluster shape", "--stores", 1, "--rtt-ms", 1, "--mbit", 1000)
    chain.wait_for_mode(1, "connected")
    chain.assert_recorded_once(1, receipts)
    return changes


def check_heals(chain):
    failures = []
    for index, link in enumerate(LINKS):
        skus = [f"item-{item_index}-{index}" for item_index in range(900)]
        rows = [{"sku": sku, "name": sku, "unit": "each", "stock": 0} for sku in skus]
        require_accepted(chain.send_to_hub("POST", "/v1/imports/products", {"rows": rows}))
        wait_for_propagation(chain)
        changes = measure_heal(chain, skus, *link)
        if changes[-1][1] != "connected" or changes[-1][0] > 60:
            failures.append((link, changes))
    assert_outcome(not failures, f"store 1 is not connected {TIMEOUT_S} s after the heal: {failures}")


run_scenario(check_heals, shard_count=4)
