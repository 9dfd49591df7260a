"""One unlocated unit must not cancel twelve found units.

Trigger: records of 0 and 100, and 1 unlocated unit. Partitioned store 1 sells its slice, then 12
units with goods_in_hand,
in 12 sales. With CONTROL=1 it sells the 12 units in one sale.
Promise: S13, S14; docs/stock.md ("Any other found units stay in the balance, and GET /v1/recounts
lists the record").
Expected: at most 1 found unit is cancelled, and the record is listed for a recount.
"""
from harness import (
    IS_CONTROL,
    assert_outcome,
    import_product,
    import_stock,
    is_listed_for_recount,
    post_line,
    read_balance,
    read_store_item,
    reconnect_store,
    run_scenario,
    sell_goods_in_hand,
    wait_for_settlement,
)


def run_finds(chain):
    import_product(chain, "TEA", 101)
    import_stock(chain, "TEA", {1: 0, 2: 100})
    wait_for_settlement(chain, 1)
    chain.cut_store(1)
    slice_quantity = read_store_item(chain, 1, "TEA")["slice_if_cut"]
    post_line(chain, 1, "sales", "TEA", slice_quantity)
    for quantity in [12] if IS_CONTROL else [1] * 12:
        sell_goods_in_hand(chain, 1, "TEA", quantity, quantity)
    reconnect_store(chain, 1)
    cancelled = 101 - slice_quantity - read_balance(chain, "TEA")
    is_listed = is_listed_for_recount(chain, 1, "TEA")
    assert_outcome(
        cancelled <= 1 and is_listed,
        f"slice {slice_quantity}; {cancelled} found units cancelled, expected at most 1; listed for"
        f" recount: {is_listed}",
    )


run_scenario(run_finds, store_count=2)
