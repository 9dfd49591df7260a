"""Hub 1 is killed directly after a restore. The stores must reconnect without it.
"""

from harness import HOST, assert_outcome, run_scenario, wait_until


def record_sales(chain):
    for store in (1, 2):
        chain.record_sales(store, "tea", 5)


def wait_for_merges(chain):
    for store in (1, 2):
        chain.wait_for_merge(store)


def run_test(chain):
    chain.create_item("tea", 900)
    record_sales(chain)
    wait_for_merges(chain)
    chain.run_command("cluster cut", "--stores", "1,2")
    chain.restore_hubs()
    node_ids = chain.list_nodes("hub-1-")
    wait_until(lambda: all(map(chain.is_ready, chain.list_nodes("hub-"))))
    chain.run_command("cluster heal", "--stores", "1,2")
    chain.kill_nodes(node_ids)
    chain.run_command("host wait", "--host", HOST, "--node", "hub-2-1,hub-3-1")
    for store in (1, 2):
        chain.wait_for_mode(store, "connected")

    record_sales(chain)
    chain.start_nodes(node_ids)
    wait_until(lambda: all(map(chain.is_ready, node_ids)))
    wait_for_merges(chain)
    audit = chain.run_command("audit", check=False)
    sold = chain.read_hub("/v1/items/tea")["sold"]
    assert_outcome(audit.returncode == 0 and sold == 20, f"sold is {sold}, expected 20; audit: {audit.stdout}")


run_scenario(run_test, store_count=2)
