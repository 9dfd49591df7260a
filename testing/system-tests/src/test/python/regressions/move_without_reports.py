"""The hubs are moved while the only installed store is cut off. A later store must get signups and items.

CONTROL=1 only restarts the hubs.
"""
import time

from harness import assert_outcome, run_scenario


def run_test(chain):
    chain.create_item("tea", 900)
    time.sleep(2)
    chain.cut_store(1)
    chain.move_hubs()
    chain.run_command("store add")
    chain.refresh_nodes()
    chain.wait_for_mode(2, "connected")
    time.sleep(15)
    item = chain.send_to_hub("PUT", "/v1/items/coffee", {"name": "coffee"})
    signup = chain.post_operation(2, "accounts", account="77")
    assert_outcome(
        item.is_accepted and signup.is_accepted, f"store 2 is {chain.read_mode(2)}; item: {item}; signup: {signup}"
    )


run_scenario(run_test)
