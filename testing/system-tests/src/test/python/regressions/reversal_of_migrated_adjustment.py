"""An adjustment of 100 is mistyped, a store with a record of 10 counts 30, and the reversal follows the upgrade.

hub-api.md: "The item is then as if the original had never been posted, even if stores have counted it since."
So the balance must be 30, or the reversal must be refused.
RELEASE_ESCROW must name the launcher of release 0.2.0 or 0.3.0. CONTROL=1 runs every step on this build.
"""

import os

import harness
from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_balance,
    require_accepted,
    run_scenario,
    wait_for_settlement,
)

if not IS_CONTROL:
    harness.ESCROW = os.environ["RELEASE_ESCROW"]


def post_adjustment(chain, key, **fields):
    return chain.send_to_hub(
        "POST", "/v1/items/milk/adjustments", {"reason": "test", **fields}, {"Idempotency-Key": key}
    )


def check_reversal(chain):
    create_located_item(chain, "milk", {1: 11})
    post_line(chain, 1, "sales", "milk", 1)
    require_accepted(post_adjustment(chain, "mistyped", quantity=100))
    post_line(chain, 1, "counts", "milk", 30)
    wait_for_settlement(chain, 1)
    chain.upgrade_cluster()
    wait_for_settlement(chain, 1)

    reversal = post_adjustment(chain, "reversal", quantity=-100, reverses="mistyped")
    balance = read_balance(chain, "milk")
    assert_outcome(
        reversal.status == 409 or balance == 30, f"reversal: {reversal.status}; the balance is {balance}, expected 30"
    )


run_scenario(check_reversal)
