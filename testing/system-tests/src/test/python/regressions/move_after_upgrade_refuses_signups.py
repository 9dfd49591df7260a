"""The hubs are moved under 0.2.0, upgraded, and moved again, while store 2 is opened but not installed.

Nothing was ever lost, so signups and new items must work again 10 s after store 1 has reported.

RELEASE_ESCROW must name the launcher of release 0.2.0. CONTROL=1 only restarts the hubs.
"""

import os
import time

import harness
from harness import assert_outcome, require_accepted, run_scenario

harness.ESCROW = os.environ["RELEASE_ESCROW"]


def move_hubs(chain, options):
    chain.move_hubs(options)
    chain.wait_for_mode(1, "connected")
    chain.record_sales(1, "tea", 1)
    chain.wait_for_merge(1)


def run_second_move(chain):
    chain.create_item("tea", 100)
    move_hubs(chain, [])
    require_accepted(chain.send_to_hub("PUT", "/v1/stores/2"))
    chain.upgrade_cluster()
    chain.wait_for_mode(1, "connected")
    time.sleep(3)
    require_accepted(chain.post_operation(1, "accounts", account="76"))
    move_hubs(chain, ["--moved"])
    time.sleep(20)
    signup = chain.post_operation(1, "accounts", account="77")
    item = chain.send_to_hub("PUT", "/v1/items/milk", {"name": "milk"})
    assert_outcome(signup.is_accepted and item.is_accepted, f"signup: {signup}; new item: {item}")


run_scenario(run_second_move)
