"""Store 3 counts 1 unit of an item. A cut then causes an overrun, which is compensated and becomes debt. Within
an hour of its count, store 3 recounts the item, types 101, and corrects that to 1 at once.
Expected (G9, docs/stock.md "Mistyped counts"): the correction restores the balance, unlocated and the debt, so a
delivery of as many units as the debt leaves nothing to sell.
CONTROL=1 gives store 3 a delivery and a write-off of 1 unit after its first count, which ends its correction window.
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
    wait_for_settlement,
)

SKU = "milk"


def read_totals(chain):
    item = chain.read_hub(f"/v1/items/{SKU}")
    return {name: item.get(name) for name in ("on_hand", "debt", "compensated", "unlocated", "shortfall")}


def check_debt(chain):
    create_located_item(chain, SKU, {1: 0, 2: 30, 3: 3})
    post_line(chain, 3, "sales", SKU, 1)
    post_line(chain, 3, "counts", SKU, 1)
    if IS_CONTROL:
        post_line(chain, 3, "deliveries", SKU, 1)
        post_line(chain, 3, "write-offs", SKU, 1)
    wait_for_settlement(chain, 3)
    chain.cut_store(1)
    view = read_store_item(chain, 1, SKU)
    post_line(chain, 1, "sales", SKU, view["slice_if_cut"])
    chain.cut_store(2)
    post_line(chain, 2, "sales", SKU, 30)
    reconnect_store(chain, 2)
    reconnect_store(chain, 1)
    expected = read_totals(chain)
    require_precondition(expected["debt"] > 0, f"the item has no debt: {expected}")
    for quantity in (101, 1):
        post_line(chain, 3, "counts", SKU, quantity)
        wait_for_settlement(chain, 3)
    actual = read_totals(chain)
    post_line(chain, 2, "deliveries", SKU, expected["debt"])
    wait_for_settlement(chain, 2)
    status = chain.post_sale(2, SKU, expected["debt"]).status
    assert_outcome(
        (actual, status) == (expected, 409),
        f"expected {expected}, got {actual}; a sale of the backordered units got {status}",
    )


run_scenario(check_debt, store_count=3)
