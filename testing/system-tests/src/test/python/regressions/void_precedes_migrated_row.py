"""A delivery of 240 is mistyped, an import row then sets the record to 24, and the void follows the upgrade.

The row has already shown the true stock, so the void must be absorbed or refused, and the balance must stay 24.
RELEASE_ESCROW must name the launcher of release 0.2.0 or 0.3.0. CONTROL=1 runs every step on this build.
"""

import os

import harness
from harness import (
    IS_CONTROL,
    assert_outcome,
    import_product,
    import_stock,
    post_line,
    read_balance,
    read_store_item,
    run_scenario,
    wait_for_settlement,
)

if not IS_CONTROL:
    harness.ESCROW = os.environ["RELEASE_ESCROW"]


def check_void(chain):
    import_product(chain, "milk")
    delivery = post_line(chain, 1, "deliveries", "milk", 240)
    wait_for_settlement(chain, 1)
    import_stock(chain, "milk", {1: 24})
    wait_for_settlement(chain, 1)
    chain.upgrade_cluster()
    wait_for_settlement(chain, 1)

    void = chain.post_operation(1, "voids", original={"till": "1", "sequence": delivery["sequence"]})
    wait_for_settlement(chain, 1)
    actual = (read_store_item(chain, 1, "milk")["stock"], read_balance(chain, "milk"))
    assert_outcome(
        actual == (24, 24), f"void: {void.status}; the record and the balance are {actual}, expected (24, 24)"
    )


run_scenario(check_void)
