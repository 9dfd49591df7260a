"""A cut-off store counts, the head office then adjusts the same items, and the chain is upgraded before the heal.

A count can only locate, or explain the loss of, what adjustments have booked before it (stock.md). Every input is true.
RELEASE_3_ESCROW must name the launcher of release 0.3.0. CONTROL=1 omits the upgrade.
"""

import os
import time

import harness
from harness import (
    IS_CONTROL,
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


def adjust_stock(chain, sku, quantity):
    body = {"reason": "test", "quantity": quantity}
    require_accepted(chain.send_to_hub("POST", f"/v1/items/{sku}/adjustments", body, {"Idempotency-Key": "1"}))


def check_backlog(chain):
    for sku in ("milk", "tea"):
        create_located_item(chain, sku, {1: 10})
    wait_for_settlement(chain, 1)
    chain.cut_store(1)
    post_line(chain, 1, "counts", "milk", 15)
    post_line(chain, 1, "counts", "tea", 4)
    time.sleep(8)
    adjust_stock(chain, "milk", 20)
    adjust_stock(chain, "tea", -3)
    if not IS_CONTROL:
        chain.upgrade_cluster()
    reconnect_store(chain, 1)
    actual = (read_balance(chain, "milk"), read_balance(chain, "tea"))
    assert_outcome(actual == (35, 1), f"the balances of milk and tea are {actual}, expected (35, 1)")


run_scenario(check_backlog)
