"""A store that has sold 3 units in a cut must get compensations for at most 3.

Store 2 mistypes a count, or a delivery, as 10. Connected store 1 sells 7 of those units, and then counts 0.
In a cut, store 2 sells 3 units, and undoes its mistake by a correction, or by a void.
Promise: P5 (one compensation for each overrun), and docs/stock.md ("up to its sales", "up to those sales").
Expected: 3 compensated units of each item, as with CONTROL=1, which sends the undo after the heal.
"""

from collections import Counter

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

SKUS = ("counted", "delivered")


def undo_mistakes(chain, count, delivery):
    post_line(chain, 2, "counts", "counted", 0, corrects={"till": count["till"], "sequence": count["sequence"]})
    void_sale(chain, delivery)


def check_compensations(chain):
    for sku in SKUS:
        create_located_item(chain, sku, {1: 0, 2: 0})
    count = post_line(chain, 2, "counts", "counted", 10, corrects=None)
    delivery = post_line(chain, 2, "deliveries", "delivered", 10)
    wait_for_settlement(chain, 2)
    for sku in SKUS:
        post_line(chain, 1, "sales", sku, 7)
        post_line(chain, 1, "counts", sku, 0, corrects=None)
    wait_for_settlement(chain, 1)
    has_slices = wait_until(lambda: all(read_store_item(chain, 2, sku)["slice_if_cut"] >= 3 for sku in SKUS))
    require_precondition(has_slices, "store 2 has no slice of 3")
    chain.cut_store(2)
    for sku in SKUS:
        post_line(chain, 2, "sales", sku, 3)
    if not IS_CONTROL:
        undo_mistakes(chain, count, delivery)
    reconnect_store(chain, 2)
    if IS_CONTROL:
        undo_mistakes(chain, count, delivery)
        wait_for_settlement(chain, 2)

    quantities = Counter()
    for entry in chain.read_hub_list("/v1/compensations"):
        quantities[entry["sku"]] += entry["quantity"]
    expected = dict.fromkeys(SKUS, 3)
    assert_outcome(quantities == expected, f"the compensated units are {dict(quantities)}, expected {expected}")


run_scenario(check_compensations, store_count=2)
