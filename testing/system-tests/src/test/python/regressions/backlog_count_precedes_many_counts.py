"""A backlog's count precedes an adjustment of 0.3.0, and more counts have followed than that release keeps in memory.

Store 1 has records of 10, and counts in a cut. An adjustment then adds 20, of which store 2 counts all or some.
RELEASE_3_ESCROW must name the launcher of release 0.3.0.
"""

import os
import time

import harness
from harness import (
    assert_outcome,
    create_located_item,
    post_line,
    read_balance,
    reconnect_store,
    require_accepted,
    run_scenario,
    wait_for_settlement,
)

harness.ESCROW = os.environ["RELEASE_3_ESCROW"]
SKU_BATCHES = [[f"item-{batch}-{index}" for index in range(1000)] for batch in range(66)]
# By item: the counts of stores 1 and 2.
COUNTS = {"milk": (4, 20), "tea": (15, 8)}


def check_backlog(chain):
    for skus in SKU_BATCHES:
        rows = [{"sku": sku, "name": sku, "unit": "each", "stock": 0} for sku in skus]
        require_accepted(chain.send_to_hub("POST", "/v1/imports/products", {"rows": rows}))
    for sku in COUNTS:
        create_located_item(chain, sku, {1: 10})
    wait_for_settlement(chain, 1)
    chain.cut_store(1)
    for sku, (quantity, _) in COUNTS.items():
        post_line(chain, 1, "counts", sku, quantity)
    time.sleep(8)
    for sku, (_, quantity) in COUNTS.items():
        body = {"reason": "test", "quantity": 20}
        require_accepted(chain.send_to_hub("POST", f"/v1/items/{sku}/adjustments", body, {"Idempotency-Key": "1"}))
        post_line(chain, 2, "counts", sku, quantity)
    for skus in SKU_BATCHES:
        require_accepted(chain.post_operation(2, "counts", lines=[{"sku": sku, "quantity": 1} for sku in skus]))
    chain.wait_for_merge(2)
    chain.upgrade_cluster()
    reconnect_store(chain, 1)
    balances = [read_balance(chain, sku) for sku in COUNTS]
    assert_outcome(balances == [24, 35], f"the balances are {balances}, expected [24, 35]")


run_scenario(check_backlog, store_count=2)
