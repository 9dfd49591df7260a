"""Cut-off store 1 finds units that the ledger includes only after a later change.

Store 2 corrects a count of tea that had equalled its record, which must cancel the find. So must an adjustment of
milk before a restore, also if it is repeated.
"""

from harness import (
    assert_outcome,
    import_product,
    post_line,
    read_balance,
    read_store_item,
    reconnect_store,
    run_scenario,
    sell_goods_in_hand,
    wait_for_settlement,
)


def sell_found_units(chain, sku, found_quantity):
    quantity = read_store_item(chain, 1, sku)["slice"] + found_quantity
    sell_goods_in_hand(chain, 1, sku, quantity, found_quantity)
    return quantity


def run_changes(chain):
    for sku, selling_store in (("tea", 3), ("milk", 1)):
        import_product(chain, sku)
        post_line(chain, 1, "deliveries", sku, 10)
        wait_for_settlement(chain, 1)
        post_line(chain, selling_store, "sales", sku, 10)
        wait_for_settlement(chain, selling_store)
    post_line(chain, 2, "counts", "tea", 0)
    wait_for_settlement(chain, 2)
    chain.cut_store(1)
    sold_quantity = sell_found_units(chain, "tea", 3)
    reconnect_store(chain, 1)
    post_line(chain, 2, "counts", "tea", 20)
    wait_for_settlement(chain, 2)
    balance = read_balance(chain, "tea")

    chain.cut_store(1)
    chain.add_stock("milk", 40)
    post_line(chain, 2, "sales", "tea", 1)
    wait_for_settlement(chain, 2)
    milk_quantity = sell_found_units(chain, "milk", 3)
    chain.restore_hubs()
    chain.heal_store(1)
    chain.wait_for_mode(1, "connected")
    chain.add_stock("milk", 40)
    chain.wait_for_resets()
    actual = (balance, read_balance(chain, "milk"))
    expected = (20 - sold_quantity, 40 - milk_quantity)
    assert_outcome(actual == expected, f"the balances of tea and milk are {actual}, expected {expected}")


run_scenario(run_changes, store_count=3)
