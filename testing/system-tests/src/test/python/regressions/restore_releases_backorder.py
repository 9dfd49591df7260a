"""A store oversells by 6, gets a backorder and counts 14. The other store then receives 50 units, and the hubs
are restored.

The backorder took 6 units, so the balance must stay 58. With CONTROL=1, there is no delivery of 50, and it must
stay 8.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    import_product,
    post_line,
    read_balance,
    reconnect_store,
    run_scenario,
    wait_for_settlement,
)

# The stores reconnect in any order, so each store has both roles.
SKU_BY_STORE = {1: "milk", 2: "tea"}


def read_balances(chain):
    return {sku: read_balance(chain, sku) for sku in SKU_BY_STORE.values()}


def run_test(chain):
    for store, sku in SKU_BY_STORE.items():
        import_product(chain, sku)
        post_line(chain, store, "deliveries", sku, 18)
    for store, sku in SKU_BY_STORE.items():
        wait_for_settlement(chain, store)
        chain.cut_store(store)
        post_line(chain, store, "sales", sku, 24)
        reconnect_store(chain, store)
        post_line(chain, store, "counts", sku, 14)
        wait_for_settlement(chain, store)
        if not IS_CONTROL:
            post_line(chain, 3 - store, "deliveries", sku, 50)
            chain.wait_for_merge(3 - store)
    expected = read_balances(chain)
    chain.restore_hubs()
    chain.wait_for_resets()
    wait_for_settlement(chain, 1)
    actual = read_balances(chain)
    assert_outcome(actual == expected, f"expected balances {expected}, got {actual}")


run_scenario(run_test, store_count=2)
