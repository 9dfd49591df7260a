"""A correction revises the find of a cut-off store, which may then count. The hubs are restored twice.

The balances must be those without a restore, and a feed consumer must have each revision once. CONTROL=1 omits the
restores.
"""

from collections import Counter
from itertools import product

from feed_support import read_adjustments
from harness import (
    IS_CONTROL,
    assert_outcome,
    import_product,
    post_line,
    read_store_item,
    require_accepted,
    run_scenario,
    sell_goods_in_hand,
    wait_for_settlement,
)

INITIAL_STOCK = 60
FOUND_QUANTITY = 6
COUNTING_STORE = 2
FINDING_STORES = (1, 3)
CASES = {
    f"{store}-{mistyped}-{corrected}-{counted}": (store, mistyped, corrected, counted)
    for store, (mistyped, corrected), counted in product(FINDING_STORES, ((60, 10), (4, 60)), (None, 0, 3))
}


def set_links(chain, command, mode=None):
    chain.run_command(f"cluster {command}", "--stores", ",".join(map(str, FINDING_STORES)))
    for store in FINDING_STORES if mode else ():
        chain.wait_for_mode(store, mode)


def list_errors(chain, adjustment_by_id):
    feed_totals = Counter()
    for adjustment in adjustment_by_id.values():
        feed_totals[adjustment["sku"]] += adjustment["quantity"]
    errors = []
    for sku, (_, _, corrected, counted) in CASES.items():
        item = chain.read_hub(f"/v1/items/{sku}")
        unadjusted = INITIAL_STOCK + FOUND_QUANTITY - item["sold"]
        if corrected < INITIAL_STOCK:
            expected = unadjusted - FOUND_QUANTITY
        else:
            expected = unadjusted if counted is None else corrected + counted
        actual = (item["on_hand"], unadjusted + feed_totals[sku])
        if actual != (expected, expected):
            errors.append(f"{sku}: on_hand and the consumer's balance are {actual}, expected {expected}")
    return errors


def run_restores(chain):
    # A count frees the units that were sold in hand only up to found_limit.
    require_accepted(chain.send_to_hub("PUT", "/v1/settings", {"found_limit": INITIAL_STOCK}))
    for sku, (_, mistyped, _, _) in CASES.items():
        import_product(chain, sku, INITIAL_STOCK)
        post_line(chain, COUNTING_STORE, "counts", sku, mistyped)
    import_product(chain, "other", INITIAL_STOCK)
    wait_for_settlement(chain, COUNTING_STORE)
    set_links(chain, "cut", "partitioned")
    for sku, (store, _, _, _) in CASES.items():
        quantity = read_store_item(chain, store, sku)["slice"] + FOUND_QUANTITY
        sell_goods_in_hand(chain, store, sku, quantity, FOUND_QUANTITY)
    set_links(chain, "heal", "connected")
    wait_for_settlement(chain, 1)
    post_line(chain, 1, "sales", "other", 1)
    chain.wait_for_merge(1)
    set_links(chain, "cut", "partitioned")
    for sku, (store, _, corrected, counted) in CASES.items():
        post_line(chain, COUNTING_STORE, "counts", sku, corrected)
        if counted is not None:
            post_line(chain, store, "counts", sku, counted)
    wait_for_settlement(chain, COUNTING_STORE)
    adjustment_by_id = read_adjustments(chain)
    errors = []
    for _ in range(1 if IS_CONTROL else 2):
        if IS_CONTROL:
            set_links(chain, "heal", "connected")
        else:
            chain.restore_hubs()
            set_links(chain, "heal")
            chain.wait_for_resets()
        for store in FINDING_STORES:
            wait_for_settlement(chain, store)
        adjustment_by_id = read_adjustments(chain) | adjustment_by_id
        errors.append(list_errors(chain, adjustment_by_id))
    assert_outcome(not any(errors), f"errors after each restore: {errors}")


run_scenario(run_restores, store_count=3)
