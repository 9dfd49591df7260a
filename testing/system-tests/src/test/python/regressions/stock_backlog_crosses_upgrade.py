"""A cut-off store of an earlier release counts, finds and receives goods, and is upgraded before its backlog is merged.

Its old operations must keep their effects, and its new corrections must build on them. A void of one is refused.
RELEASE_ESCROW must name the launcher of release 0.2.0 or 0.3.0.
"""

import os

import harness
from harness import (
    assert_outcome,
    create_located_item,
    import_product,
    post_line,
    read_balance,
    read_store_item,
    run_scenario,
    sell_goods_in_hand,
    wait_for_settlement,
)

harness.ESCROW = os.environ["RELEASE_ESCROW"]


def assert_stock(chain, sku, expected_stock, expected_balance):
    wait_for_settlement(chain, 1)
    actual = (read_store_item(chain, 1, sku)["stock"], read_balance(chain, sku))
    expected = (expected_stock, expected_balance)
    assert_outcome(actual == expected, f"the record and the balance of {sku} are {actual}, expected {expected}")


def check_upgrade(chain):
    create_located_item(chain, "milk", {1: 20, 2: 30})
    create_located_item(chain, "tea", {1: 3, 2: 30})
    wait_for_settlement(chain, 1)
    chain.cut_store(1)
    post_line(chain, 1, "counts", "milk", 15)
    mistyped_delivery = post_line(chain, 1, "deliveries", "milk", 240)
    sell_goods_in_hand(chain, 1, "tea", read_store_item(chain, 1, "tea")["slice_if_cut"] + 2, 2)
    post_line(chain, 1, "deliveries", "rice", 7)

    chain.upgrade_cluster()
    chain.heal_store(1)
    chain.wait_for_mode(1, "connected")
    assert_stock(chain, "milk", 255, 285)

    void = chain.post_operation(1, "voids", original={"till": "1", "sequence": mistyped_delivery["sequence"]})
    refusal = (void.status, void.body.get("code"))
    assert_outcome(refusal == (409, "original_expired"), f"the void got {refusal}, expected 409 original_expired")
    assert_stock(chain, "milk", 255, 285)
    post_line(chain, 1, "counts", "milk", 15)
    assert_stock(chain, "milk", 15, 45)
    for quantity in (40, 4):
        post_line(chain, 1, "counts", "tea", quantity)
    assert_stock(chain, "tea", 4, 34)
    import_product(chain, "rice")
    assert_stock(chain, "rice", 7, 7)
    audit = chain.run_command("audit", check=False)
    assert_outcome(audit.returncode == 0, audit.stdout + audit.stderr)


run_scenario(check_upgrade, store_count=2)
