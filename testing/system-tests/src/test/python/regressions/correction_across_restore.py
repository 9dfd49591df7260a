"""Store 2 mistypes counts of two items with 60 unlocated units each, and the hubs are restored.

For tea, store 1 finds 6 units, and the correction follows the restore. For milk, store 1 gets a stock row before
the correction. CONTROL=1 omits the restore.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    import_product,
    import_stock,
    post_line,
    read_balance,
    read_store_item,
    reconnect_store,
    run_scenario,
    sell_goods_in_hand,
    wait_for_settlement,
)


def run_corrections(chain):
    import_product(chain, "tea", 60)
    import_product(chain, "milk", 60)
    post_line(chain, 2, "counts", "tea", 60)
    post_line(chain, 2, "counts", "milk", 40)
    wait_for_settlement(chain, 2)
    import_stock(chain, "milk", {1: 40})
    post_line(chain, 2, "counts", "milk", 4)
    wait_for_settlement(chain, 2)
    chain.cut_store(1)
    sold_quantity = read_store_item(chain, 1, "tea")["slice"] + 6
    sell_goods_in_hand(chain, 1, "tea", sold_quantity, 6)
    reconnect_store(chain, 1)
    if not IS_CONTROL:
        chain.restore_hubs()
        chain.wait_for_resets()
        wait_for_settlement(chain, 1)
    post_line(chain, 2, "counts", "tea", 10)
    wait_for_settlement(chain, 2)
    expected = {"tea": 60 - sold_quantity, "milk": 60}
    actual = {sku: read_balance(chain, sku) for sku in expected}
    assert_outcome(actual == expected, f"balances {actual}, expected {expected}")


run_scenario(run_corrections, store_count=2)
