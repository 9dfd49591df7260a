"""Store 2 prefetches more than its stock record, and sells only that record about 2 s later. No fault is needed.
The sale overtakes the recall that would return the borrowed units to store 1, so that recall releases nothing.
Expected: in a later cut, store 1 sells its whole stock record.
CONTROL=1 delays the sales until the recall has been applied.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import (
    IS_CONTROL,
    assert_outcome,
    post_line,
    read_store_item,
    require_accepted,
    run_scenario,
    wait_for_propagation,
    wait_for_settlement,
)

SKUS = [f"item-{index}" for index in range(20)]
STOCK = 30


def check_own_goods(chain):
    products = [{"sku": sku, "name": sku, "unit": "each", "stock": 0} for sku in SKUS]
    require_accepted(chain.send_to_hub("POST", "/v1/imports/products", {"rows": products}))
    records = [{"store": store, "sku": sku, "stock": STOCK} for sku in SKUS for store in (1, 2)]
    require_accepted(chain.send_to_hub("POST", "/v1/imports/stock", {"rows": records}))
    wait_for_propagation(chain)
    wait_for_settlement(chain, 2)

    def prefetch_and_sell(index):
        time.sleep(index * 0.33)
        lines = [{"sku": SKUS[index], "quantity": 2 * STOCK}]
        require_accepted(chain.send_to_store(2, "POST", "/v1/prefetch", {"lines": lines}))
        time.sleep(5 if IS_CONTROL else 1.5 + index * 0.02)
        post_line(chain, 2, "sales", SKUS[index], STOCK)

    with ThreadPoolExecutor(len(SKUS)) as executor:
        list(executor.map(prefetch_and_sell, range(len(SKUS))))
    time.sleep(10)
    wait_for_settlement(chain, 2)
    for sku in SKUS:
        if read_store_item(chain, 1, sku)["slice_if_cut"] < STOCK:
            print(chain.read_hub(f"/v1/items/{sku}/slices"))
    chain.cut_store(1)
    refused = [sku for sku in SKUS if not chain.post_sale(1, sku, STOCK).is_accepted]
    assert_outcome(not refused, f"store 1 refuses its own {STOCK} units of {len(refused)} items: {refused}")


run_scenario(check_own_goods, store_count=2, cluster_options=["--wan-rtt-ms", 40])
