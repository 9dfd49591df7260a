"""The hubs are moved under 0.2.0, upgraded, and moved again, while store 2 is opened but not installed.

Nothing was ever lost, so signups and new items must work again 10 s after store 1 has reported.

RELEASE_ESCROW must name the launcher of release 0.2.0. CONTROL=1 omits the first move.
"""

import os
import shutil
import time

import harness
from harness import HOST, IS_CONTROL, assert_outcome, require_accepted, run_scenario

CURRENT_ESCROW, harness.ESCROW = harness.ESCROW, os.environ["RELEASE_ESCROW"]


def move_hubs(chain):
    node_ids = chain.list_nodes("hub-")
    chain.run_command("cluster stop", *node_ids)
    for node_id in node_ids:
        data_directory = chain.get_data_directory(node_id)
        copy = shutil.copytree(data_directory, chain.work_directory / node_id)
        shutil.rmtree(data_directory)
        copy.rename(data_directory)
    chain.run_command("host trust", "--host", HOST, "--node", ",".join(node_ids))
    chain.start_nodes(node_ids)
    chain.wait_for_mode(1, "connected")
    chain.record_sales(1, "tea", 1)
    chain.wait_for_merge(1)


def run_second_move(chain):
    chain.create_item("tea", 100)
    if not IS_CONTROL:
        move_hubs(chain)
    require_accepted(chain.send_to_hub("PUT", "/v1/stores/2"))
    chain.run_command("cluster down")
    harness.ESCROW = CURRENT_ESCROW
    chain.run_command("cluster up")
    chain.refresh_nodes()
    chain.wait_for_mode(1, "connected")
    time.sleep(3)
    require_accepted(chain.post_operation(1, "accounts", account="76"))
    move_hubs(chain)
    time.sleep(20)
    signup = chain.post_operation(1, "accounts", account="77")
    item = chain.send_to_hub("PUT", "/v1/items/milk", {"name": "milk"})
    assert_outcome(signup.is_accepted and item.is_accepted, f"signup: {signup}; new item: {item}")


run_scenario(run_second_move)
