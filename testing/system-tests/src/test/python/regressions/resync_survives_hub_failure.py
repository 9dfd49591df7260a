"""Hub 1, which runs the steps of a resync, is killed once a store is fenced. The resync must finish without it."""
from concurrent.futures import ThreadPoolExecutor

from harness import assert_outcome, require_precondition, run_scenario, wait_until

FENCED_EPOCH = 10**9


def record_sales(chain):
    for store in (1, 2):
        chain.record_sales(store, "tea", 5)


def wait_for_merges(chain):
    for store in (1, 2):
        chain.wait_for_merge(store)


def run_test(chain):
    chain.create_item("tea", 900)
    chain.back_up_hubs()
    record_sales(chain)
    wait_for_merges(chain)
    chain.restore_hubs()
    node_ids = chain.list_nodes("hub-1-")
    wait_until(lambda: all(map(chain.is_ready, chain.list_nodes("hub-"))))
    with ThreadPoolExecutor() as executor:
        resync = executor.submit(chain.resync_stores, check=False)
        require_precondition(wait_until(lambda: chain.read_hub("/v1/stores/1")["epoch"] >= FENCED_EPOCH), "no fence")
        chain.kill_nodes(node_ids)
    assert_outcome(resync.result().returncode == 0, f"the resync failed: {resync.result().stderr}")

    record_sales(chain)
    chain.start_nodes(node_ids)
    wait_until(lambda: all(map(chain.is_ready, node_ids)))
    wait_for_merges(chain)
    audit = chain.run_command("audit", check=False)
    sold = chain.read_hub("/v1/items/tea")["sold"]
    assert_outcome(audit.returncode == 0 and sold == 20, f"sold is {sold}, expected 20; audit: {audit.stdout}")


run_scenario(run_test, store_count=2)
