"""A store sells a new item, a consumer reads the feed to its end, and the hubs are restored.

Expected: the consumer continues. CONTROL=1 sells an older item.
"""

import os
import time

from harness import assert_outcome, run_scenario

IS_CONTROL = os.environ.get("CONTROL") == "1"


def wait_for_stores(chain):
    for store in chain.till_tokens:
        chain.wait_for_mode(store, "connected")
        chain.wait_for_merge(store)


def check_feed_availability(chain):
    chain.create_item("MILK", 400)
    chain.create_item("TEA", 400)
    time.sleep(2)
    chain.record_sales(1, "MILK" if IS_CONTROL else "TEA", 2)
    wait_for_stores(chain)
    cursor = chain.read_hub("/v1/feed")["cursor"]
    chain.restore_hubs()
    time.sleep(10)
    for _ in range(3):
        response = chain.send_request("hub-1-1", "GET", f"/v1/feed?after={cursor}")
        cursor = response.body.get("cursor", cursor)
    assert_outcome(response.is_accepted, f"the feed answers {response.status} {response.body}")


run_scenario(check_feed_availability)
