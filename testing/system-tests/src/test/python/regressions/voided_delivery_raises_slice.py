"""The void of a delivery must leave the slice as if the delivery had never been booked.

Both items have an oversell_limit of 0. Cut-off store 1 books a delivery of 30 of each by mistake, and voids it.
"sold": store 1 has a record of 30, but store 2 has sold those units, so the balance and the slice are 0.
"counted": store 1 has 2 units, and has mistyped a count of 30 in the cut, which does not raise the slice.
Promise: P2 (oversell is at most the granted slices), and docs/rules.md#undoing-an-operation.
Expected: the slices stay, and a sale of 30 is refused, as with CONTROL=1, which omits the deliveries.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_balance,
    read_store_item,
    reconnect_store,
    require_accepted,
    run_scenario,
    void_sale,
    wait_for_settlement,
)

STOCK_BY_SKU = {"sold": 30, "counted": 2}


def read_slices(chain):
    return {sku: read_store_item(chain, 1, sku)["slice_if_cut"] for sku in STOCK_BY_SKU}


def check_slices(chain):
    for sku, stock in STOCK_BY_SKU.items():
        create_located_item(chain, sku, {1: stock, 2: 0})
        require_accepted(chain.send_to_hub("PUT", f"/v1/items/{sku}", {"name": sku, "oversell_limit": 0}))
    wait_for_settlement(chain, 1)
    post_line(chain, 2, "sales", "sold", 30)
    wait_for_settlement(chain, 2)
    chain.cut_store(1)
    post_line(chain, 1, "counts", "counted", 30, corrects=None)
    old_slices = read_slices(chain)
    for sku in () if IS_CONTROL else STOCK_BY_SKU:
        void_sale(chain, post_line(chain, 1, "deliveries", sku, 30))
    new_slices = read_slices(chain)
    statuses = {sku: chain.post_sale(1, sku, 30).status for sku in STOCK_BY_SKU}
    reconnect_store(chain, 1)
    assert_outcome(
        new_slices == old_slices and set(statuses.values()) == {409},
        f"the slices are {new_slices}, expected {old_slices}; the sales of 30 got {statuses}, expected 409; "
        f"the balance of 'sold' is {read_balance(chain, 'sold')}, expected 0",
    )


run_scenario(check_slices, store_count=2)
