"""While one shard has no quorum, a store reports `partitioned`, but refuses its own slice of another shard's item.

Store 2 is cut off, and shard 1 is down. Store 1 says that it is partitioned and that its
`slice_if_cut` covers a sale, so it must accept that sale. After the heal, each overrun has one compensation.

With CONTROL=1, store 1 is cut off from both shards instead.
"""

import time

from harness import IS_CONTROL, assert_outcome, create_located_item, read_store_item, reconnect_store, run_scenario
from harness import wait_until


def run_sale_with_one_shard_down(chain):
    skus = [f"item-{index}" for index in range(6)]
    for sku in skus:
        create_located_item(chain, sku, {1: 30, 2: 0})
    time.sleep(2)
    chain.cut_store(2)
    if IS_CONTROL:
        chain.cut_store(1)
    else:
        chain.kill_nodes(["hub-1-1", "hub-2-1"])
        chain.wait_for_mode(1, "partitioned")
    time.sleep(3)
    refusals = []
    overruns = []
    for sku in skus:
        item = read_store_item(chain, 1, sku)
        sale = chain.post_sale(1, sku, item["slice_if_cut"])
        if not sale.is_accepted:
            refusals.append((item, sale.body))
        overruns.append((sku, item["slice_if_cut"] - 30))
    assert_outcome(not refusals, f"{len(refusals)} of {len(skus)} sales of slice_if_cut are refused: {refusals[:1]}")
    if not IS_CONTROL:
        chain.start_nodes(["hub-1-1", "hub-2-1"])
    reconnect_store(chain, 1)
    wait_until(lambda: len(chain.read_hub_list("/v1/compensations")) >= len(overruns))
    compensations = sorted((entry["sku"], entry["quantity"]) for entry in chain.read_hub_list("/v1/compensations"))
    assert_outcome(compensations == overruns, f"expected the compensations {overruns}, got {compensations}")


run_scenario(run_sale_with_one_shard_down, store_count=2, shard_count=2)
