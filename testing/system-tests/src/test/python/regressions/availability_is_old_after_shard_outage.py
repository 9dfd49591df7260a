"""After an outage of a shard, silence_ms of a live store must not understate the age of its figures.

CONTROL=1 cuts only the store's link for the same time, so that the shard keeps its quorum.
"""

import threading
import time

from harness import IS_CONTROL, assert_outcome, create_located_item, require_accepted, run_scenario, wait_for_settlement

OUTAGE_S = 8
OUTAGE_COUNT = 2
SKUS = [f"item-{index}" for index in range(10_000)]


def list_wrong_answers(chain, old_stock):
    """Return (seconds since a sale in the outage, answer) for each answer that lacks the sale and denies that age."""
    answers = []
    is_merged = threading.Event()

    def poll_availability(node_id):
        while not is_merged.wait(0.02):
            start_s = time.monotonic()
            response = chain.send_request(node_id, "POST", "/v1/availability", {"stores": [1], "skus": ["milk"]})
            if response.is_accepted:
                answers.append((round(start_s - sold_at_s, 2), response.body["stores"][0]))

    hub_nodes = chain.list_nodes("hub-")
    chain.cut_store(1) if IS_CONTROL else chain.kill_nodes(hub_nodes)
    for start in range(0, len(SKUS), 100):
        lines = [{"sku": SKUS[start + index], "quantity": 1 + index} for index in range(100)]
        require_accepted(chain.post_operation(1, "deliveries", lines=lines))
    chain.record_sales(1, "milk", 1)
    sold_at_s = time.monotonic()
    time.sleep(OUTAGE_S)
    for node_id in hub_nodes:
        threading.Thread(target=poll_availability, args=(node_id,), daemon=True).start()
    chain.heal_store(1) if IS_CONTROL else chain.start_nodes(hub_nodes)
    chain.wait_for_mode(1, "connected")
    chain.wait_for_merge(1)
    is_merged.set()
    return [
        (age_s, store)
        for age_s, store in answers
        if store["items"][0]["stock"] == old_stock
        and store["mode"] != "partitioned"
        and store["silence_ms"] is not None
        and store["silence_ms"] < age_s * 1000
    ]


def run(chain):
    rows = [(sku, sku, "each", 0) for sku in SKUS]
    chain.run_command("import products", chain.write_csv("sku,name,unit,stock", rows))
    create_located_item(chain, "milk", {1: 100})
    wait_for_settlement(chain, 1)
    chain.run_command("cluster shape", "--stores", 1, "--rtt-ms", 50, "--mbit", 1)
    answers = [list_wrong_answers(chain, 100 - index) for index in range(OUTAGE_COUNT)]
    assert_outcome(not any(answers), f"wrong answers by outage: {[(len(wrong), wrong[-1:]) for wrong in answers]}")


run_scenario(run, cluster_options=("--wan-rtt-ms", 50))
