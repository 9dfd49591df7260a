"""A count that finds the goods of an open order must return them to the balance.

Store 2 has 6 units, accepts an order of 6 in a cut, and counts 0, because the goods are mislaid. After the heal it
finds them, and counts 6. The order of "cancelled" is voided. That of "collected" is handed over, and 10 units are
delivered. Both stores then count both items.
Promise: docs/orders.md (a count includes ordered goods), and docs/stock.md (a gain raises the balance; only a record
that a backorder has lowered "although no goods leave" is reserved).
Expected: on_hand is 6 and 10, as with CONTROL=1, which places the orders before the cut.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_store_item,
    reconnect_store,
    require_precondition,
    run_scenario,
    void_sale,
    wait_for_settlement,
    wait_until,
)

EXPECTED_STOCK = {"cancelled": 6, "collected": 10}


def place_orders(chain):
    return {sku: post_line(chain, 2, "sales", sku, 6, order=True) for sku in EXPECTED_STOCK}


def count_items(chain, store, quantity):
    for sku in EXPECTED_STOCK:
        post_line(chain, store, "counts", sku, quantity, corrects=None)


def check_balances(chain):
    for sku in EXPECTED_STOCK:
        create_located_item(chain, sku, {1: 0, 2: 6})
    has_slices = wait_until(lambda: all(read_store_item(chain, 2, sku)["slice_if_cut"] >= 6 for sku in EXPECTED_STOCK))
    require_precondition(has_slices, "store 2 has no slice of 6")
    if IS_CONTROL:
        orders = place_orders(chain)
        wait_for_settlement(chain, 2)
    chain.cut_store(2)
    if not IS_CONTROL:
        orders = place_orders(chain)
    count_items(chain, 2, 0)
    reconnect_store(chain, 2)
    count_items(chain, 2, 6)
    wait_for_settlement(chain, 2)

    void_sale(chain, orders["cancelled"])
    replaces = {"till": orders["collected"]["till"], "sequence": orders["collected"]["sequence"]}
    post_line(chain, 2, "sales", "collected", 6, replaces=replaces)
    post_line(chain, 2, "deliveries", "collected", 10)
    wait_for_settlement(chain, 2)
    count_items(chain, 1, 0)
    for sku, quantity in EXPECTED_STOCK.items():
        post_line(chain, 2, "counts", sku, quantity, corrects=None)
    for store in (1, 2):
        wait_for_settlement(chain, store)

    actual = {sku: chain.read_hub(f"/v1/items/{sku}")["on_hand"] for sku in EXPECTED_STOCK}
    assert_outcome(actual == EXPECTED_STOCK, f"on_hand is {actual} after counts of {EXPECTED_STOCK}")


run_scenario(check_balances, store_count=2)
