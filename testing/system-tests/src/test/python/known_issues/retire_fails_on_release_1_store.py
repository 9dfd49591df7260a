"""The hubs and the operator's machine are upgraded, and a connected store that still runs release 0.1.0 is retired.

Expected: `store retire` exits 0, as that of release 0.2.0 does.

RELEASE_1_ESCROW must name the launcher of release 0.1.0. CONTROL=1 upgrades the store too.
"""

import os

import harness
from harness import IS_CONTROL, assert_outcome, require_precondition, run_scenario, wait_until

CURRENT_ESCROW, harness.ESCROW = harness.ESCROW, os.environ["RELEASE_1_ESCROW"]


def run_test(chain):
    node_ids = list(chain.nodes) if IS_CONTROL else chain.list_nodes("hub-")
    for node_id in node_ids:
        chain.run_command("cluster stop", node_id)
    harness.ESCROW = CURRENT_ESCROW
    chain.start_nodes(node_ids)
    chain.wait_for_mode(1, "connected")
    is_connected = wait_until(lambda: chain.read_hub("/v1/stores/1")["mode"] == "connected")
    require_precondition(is_connected, "the hubs do not list store 1 as connected")

    result = chain.run_command("store retire", "--store", 1, check=False)
    assert_outcome(result.returncode == 0, f"'store retire' exits {result.returncode}, expected 0: {result.stderr}")


run_scenario(run_test, store_count=2)
