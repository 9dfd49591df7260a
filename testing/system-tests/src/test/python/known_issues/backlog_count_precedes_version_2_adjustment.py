"""A cut-off store with a record of 10 counts 15, hubs of 0.2.0 then add 20, and the chain is upgraded before the heal.

A count can only locate what adjustments have booked before it (stock.md), so the balance must be 35.
RELEASE_ESCROW must name the launcher of release 0.2.0. CONTROL=1 runs every step on this build.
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

if not IS_CONTROL:
    harness.ESCROW = os.environ["RELEASE_ESCROW"]


def check_backlog(chain):
    create_located_item(chain, "milk", {1: 10})
    wait_for_settlement(chain, 1)
    chain.cut_store(1)
    post_line(chain, 1, "counts", "milk", 15)
    time.sleep(8)
    body = {"reason": "test", "quantity": 20}
    require_accepted(chain.send_to_hub("POST", "/v1/items/milk/adjustments", body, {"Idempotency-Key": "1"}))
    if not IS_CONTROL:
        chain.upgrade_cluster()
    reconnect_store(chain, 1)
    balance = read_balance(chain, "milk")
    assert_outcome(balance == 35, f"the balance is {balance}, expected 35")


run_scenario(check_backlog)
