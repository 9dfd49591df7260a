"""A connected store sells 10 units in hand that the other store received, and counts 5. The hubs are then restored.

A feed consumer that skips known ids must have a gain of 15 for each item. With CONTROL=1, the count is 0 and
the gain 10.
"""

from feed_support import read_adjustments
from harness import IS_CONTROL, assert_outcome, import_product, post_line, run_scenario, wait_for_settlement

# The stores reconnect in any order, so each store has both roles.
SKU_BY_STORE = {1: "milk", 2: "tea"}
COUNTED_STOCK = 0 if IS_CONTROL else 5


def run_test(chain):
    for sku in SKU_BY_STORE.values():
        import_product(chain, sku)
    for store, sku in SKU_BY_STORE.items():
        post_line(chain, 3 - store, "deliveries", sku, 100)
        wait_for_settlement(chain, 3 - store)
        post_line(chain, store, "sales", sku, 10, goods_in_hand=True)
        post_line(chain, store, "counts", sku, COUNTED_STOCK)
        chain.wait_for_merge(store)
    consumed_adjustments = read_adjustments(chain)
    chain.restore_hubs()
    chain.wait_for_resets()
    wait_for_settlement(chain, 1)
    adjustments = (read_adjustments(chain) | consumed_adjustments).values()
    actual = {
        sku: sum(adjustment["quantity"] for adjustment in adjustments if adjustment["sku"] == sku)
        for sku in SKU_BY_STORE.values()
    }
    expected = dict.fromkeys(actual, 10 + COUNTED_STOCK)
    assert_outcome(actual == expected, f"expected the consumer's gains {expected}, got {actual}")


run_scenario(run_test, store_count=2)
