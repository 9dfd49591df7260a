"""During a rolling upgrade from 0.2.0, a hub node answers 400 to a cursor that an upgraded node has returned.

Only the last node of shard 2 still runs 0.2.0, and only store 5 has operations. The feed promises that any hub accepts
a cursor, and the runbook that a request which an older node would misread gets 503.

RELEASE_ESCROW must name the launcher of release 0.2.0. CONTROL=1 sells at store 1, so the cursor omits no position.
"""

import os
import time

import harness
from harness import IS_CONTROL, assert_outcome, require_precondition, run_scenario, wait_until

CURRENT_ESCROW, harness.ESCROW = harness.ESCROW, os.environ["RELEASE_ESCROW"]
OLD_NODE_ID = "hub-3-2"


def upgrade_node(chain, node_id):
    chain.run_command("cluster stop", node_id)
    chain.start_nodes([node_id])
    require_precondition(wait_until(lambda: chain.is_ready(node_id)), f"{node_id} is not ready")


def run_rolling_upgrade(chain):
    store = 1 if IS_CONTROL else 5
    chain.create_item("tea", 100)
    chain.record_sales(store, "tea", 1)
    chain.wait_for_merge(store)
    harness.ESCROW = CURRENT_ESCROW
    for node_id in sorted(set(chain.list_nodes("hub-")) - {OLD_NODE_ID}):
        upgrade_node(chain, node_id)
    time.sleep(5)
    cursor = chain.read_hub("/v1/feed")["cursor"]
    response = chain.send_request(OLD_NODE_ID, "GET", f"/v1/feed?after={cursor}")
    assert_outcome(response.status in (200, 503), f"{OLD_NODE_ID} answered {response} to the cursor {cursor}")


run_scenario(run_rolling_upgrade, store_count=5, shard_count=2)
