"""While one shard has no quorum, a store reports `partitioned`, but refuses its own slice of another shard's item.

Store 2 is cut off, and shard 1 is down. Store 1 says that it is partitioned and that its
`slice_if_cut` covers a sale, so it must accept that sale, or give another cause than `partitioned`.

With CONTROL=1, store 1 is cut off from both shards instead.
"""

import time

from harness import IS_CONTROL, assert_outcome, create_located_item, read_store_item, run_scenario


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
    for sku in skus:
        item = read_store_item(chain, 1, sku)
        sale = chain.post_sale(1, sku, item["slice_if_cut"])
        if sale.body.get("cause") == "partitioned":
            refusals.append((item, sale.body["short_lines"]))
    assert_outcome(not refusals, f"{len(refusals)} of {len(skus)} sales of slice_if_cut are refused: {refusals[:1]}")


run_scenario(run_sale_with_one_shard_down, store_count=2, shard_count=2)
