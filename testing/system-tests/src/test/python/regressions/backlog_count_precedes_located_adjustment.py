"""A backlog's count precedes adjustments of 0.3.0, whose units another store has located before the upgrade.

Store 1 has a record of 10, and counts in a cut. The expected balances follow from the formula in docs/stock.md.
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

# By item: store 1's count, what follows it in order, and the expected balance. Store 2 counts, sells and gets the rows.
HISTORIES = {
    "counted": (15, [("adjust", 20), ("counts", 20), ("sales", 1)], 34),
    "lost": (4, [("adjust", 20), ("counts", 20), ("sales", 1)], 23),
    "partly": (15, [("adjust", 20), ("counts", 8), ("sales", 1)], 34),
    "surplus": (4, [("counts", 10), ("sales", 1), ("adjust", 20)], 33),
    "imported": (4, [("adjust", 20), ("row", 20), ("sales", 1)], 23),
    "twice": (15, [("adjust", 20), ("counts", 5), ("sales", 1), ("adjust", -3), ("adjust", 7)], 38),
    "cancelled": (4, [("counts", 9), ("sales", 1), ("adjust", 3), ("adjust", -3)], 12),
}


def apply_event(chain, sku, index, kind, quantity):
    if kind == "adjust":
        body = {"reason": "test", "quantity": quantity}
        headers = {"Idempotency-Key": str(index)}
        require_accepted(chain.send_to_hub("POST", f"/v1/items/{sku}/adjustments", body, headers))
    elif kind == "row":
        rows = [{"store": 2, "sku": sku, "stock": quantity}]
        require_accepted(chain.send_to_hub("POST", "/v1/imports/stock", {"rows": rows}))
    else:
        post_line(chain, 2, kind, sku, quantity)


def check_backlog(chain):
    for sku in HISTORIES:
        create_located_item(chain, sku, {1: 10})
    wait_for_settlement(chain, 1)
    chain.cut_store(1)
    for sku, (counted, _, _) in HISTORIES.items():
        post_line(chain, 1, "counts", sku, counted)
    time.sleep(8)
    for index in range(max(len(events) for _, events, _ in HISTORIES.values())):
        for sku, (_, events, _) in HISTORIES.items():
            if index < len(events):
                apply_event(chain, sku, index, *events[index])
        chain.wait_for_merge(2)
        time.sleep(2)
    chain.upgrade_cluster()
    reconnect_store(chain, 1)
    actual = {sku: read_balance(chain, sku) for sku in HISTORIES}
    expected = {sku: balance for sku, (_, _, balance) in HISTORIES.items()}
    assert_outcome(actual == expected, f"the balances are {actual}, expected {expected}")


run_scenario(check_backlog, store_count=2)
