"""A new store never starts if two nodes are formatted and the third is an empty replacement ("Skip step 6").
Expected: the store connects within 25 s, as on 0.2.0. CONTROL=1 formats all three nodes.
"""
import os
from harness import HOST, assert_outcome, run_scenario, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"


def check_store_starts(chain):
    node_ids = chain.list_nodes("hub-") + chain.list_store_nodes(1)
    chain.destroy_nodes(node_ids)  # Leaves a deployment without data, as after 'init'.
    formatted_ids = [node_id for node_id in node_ids if IS_CONTROL or node_id != "store-1-3"]
    chain.run_command("host format", "--host", HOST, "--node", ",".join(formatted_ids))
    chain.start_command("host start", "--host", HOST, "--node", ",".join(node_ids))
    is_ready = wait_until(lambda: all(map(chain.is_ready, node_ids)), 25)
    if not is_ready:
        statuses = {node_id: chain.send_request(node_id, "GET", "/readyz").status for node_id in node_ids}
        result = chain.run_command("host format", "--host", HOST, "--node", "store-1-3", check=False)
        warnings = [line for line in chain.read_log("store-1-1").splitlines() if "neither votes" in line]
        assert_outcome(False, f"/readyz: {statuses}; late format: {result.stderr}; store-1-1 logs {warnings[-1:]}")
    chain.wait_for_mode(1, "connected")
    chain.create_item("A", 10)
    chain.assert_recorded_once(1, chain.record_sales(1, "A", 3))
    chain.run_command("audit")


run_scenario(check_store_starts)
