"""Counts of 0 at several stores must repay no backorder, in whatever order they are merged.

The stores have records of 1, 1 and 30. Cut-off store 1 sells 4 units, and store 2 sells 32.
Promise: docs/stock.md (a count that only raises a record to 0 repays no debt).
Expected: each item's debt equals its compensated units, as it did before the counts. CONTROL=1 omits the counts.
"""

import itertools
from functools import partial

from harness import (
    IS_CONTROL,
    SetupError,
    assert_outcome,
    create_located_item,
    post_line,
    read_store_item,
    reconnect_store,
    require_precondition,
    run_scenario,
    wait_for_settlement,
    wait_until,
)

ORDER_BY_SKU = {"order-" + "".join(map(str, order)): order for order in itertools.permutations((1, 2, 3))}


def read_debts(chain):
    items = {sku: chain.read_hub(f"/v1/items/{sku}") for sku in ORDER_BY_SKU}
    return {sku: (item["on_hand"], item["debt"], item["shortfall"], item["compensated"]) for sku, item in items.items()}


def try_sale(chain, sku):
    """Return whether store 2 has sold 32 units. It can once the shard reclaims the slice of store 1."""
    try:
        post_line(chain, 2, "sales", sku, 32)
    except SetupError:
        return False
    return True


def check_debts(chain):
    for sku in ORDER_BY_SKU:
        create_located_item(chain, sku, {1: 1, 2: 1, 3: 30})
    has_margins = wait_until(lambda: all(read_store_item(chain, 1, sku)["slice_if_cut"] >= 4 for sku in ORDER_BY_SKU))
    require_precondition(has_margins, "store 1 has no slice of 4")
    chain.cut_store(1)
    for sku in ORDER_BY_SKU:
        post_line(chain, 1, "sales", sku, 4)
        require_precondition(wait_until(partial(try_sale, chain, sku)), f"store 2 cannot sell 32 units of {sku}")
    reconnect_store(chain, 1)
    expected = dict.fromkeys(ORDER_BY_SKU, (0, 4, 0, 4))
    require_precondition(wait_until(lambda: read_debts(chain) == expected), f"the items are {read_debts(chain)}")
    for index in () if IS_CONTROL else range(3):
        for sku, order in ORDER_BY_SKU.items():
            post_line(chain, order[index], "counts", sku, 0, corrects=None)
        for store in (1, 2, 3):
            wait_for_settlement(chain, store)
    actual = read_debts(chain)
    assert_outcome(actual == expected, f"on_hand, debt, shortfall and compensated are {actual}, expected (0, 4, 0, 4)")


run_scenario(check_debts, store_count=3)
