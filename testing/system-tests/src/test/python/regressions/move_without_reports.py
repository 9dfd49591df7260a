"""The hubs are moved while the only installed store is cut off. A later store must get signups and items.

CONTROL=1 only restarts the hubs.
"""
import shutil
import time

from harness import HOST, IS_CONTROL, assert_outcome, run_scenario, wait_until


def run_test(chain):
    chain.create_item("tea", 900)
    time.sleep(2)
    chain.cut_store(1)
    node_ids = chain.list_nodes("hub-")
    chain.run_command("cluster stop", *node_ids)
    if not IS_CONTROL:
        for node_id in node_ids:
            data_directory = chain.get_data_directory(node_id)
            copy = shutil.copytree(data_directory, chain.work_directory / node_id)
            shutil.rmtree(data_directory)
            copy.rename(data_directory)
        chain.run_command("host trust", "--host", HOST, "--node", ",".join(node_ids))
    chain.start_nodes(node_ids)
    wait_until(lambda: all(map(chain.is_ready, node_ids)))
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
