"""A store sells units that another has received, and their stock is imported. The hubs are restored, and the import is
repeated.

Expected: the balances are as before the restore.
"""

from harness import (
    assert_outcome,
    import_product,
    post_line,
    read_balance,
    require_precondition,
    run_scenario,
    wait_for_settlement,
)

STORES_BY_SKU = {"tea": (1, 2), "milk": (2, 1)}


def read_balances(chain):
    for store in (1, 2):
        wait_for_settlement(chain, store)
    return {sku: read_balance(chain, sku) for sku in ("tea", "milk")}


def run_test(chain):
    for sku, (selling_store, _) in STORES_BY_SKU.items():
        import_product(chain, sku)
        post_line(chain, selling_store, "deliveries", sku, 90)
    read_balances(chain)
    for sku, (selling_store, other_store) in STORES_BY_SKU.items():
        post_line(chain, other_store, "deliveries", sku, 80)
        wait_for_settlement(chain, other_store)
        post_line(chain, selling_store, "sales", sku, 130)
    read_balances(chain)
    rows = [(store, sku, 100) for sku, stores in STORES_BY_SKU.items() for store in stores]
    stock_file = chain.write_csv("store,sku,stock", rows)
    chain.run_command("import stock", stock_file)
    read_balances(chain)
    for sku, (selling_store, _) in STORES_BY_SKU.items():
        post_line(chain, selling_store, "sales", sku, 30)
    expected, initial = {"tea": 170, "milk": 170}, read_balances(chain)
    require_precondition(initial == expected, f"before the restore: {initial}")

    chain.restore_hubs()
    chain.run_command("import stock", stock_file)
    chain.wait_for_resets()
    actual = read_balances(chain)
    audit = chain.run_command("audit", check=False)
    assert_outcome(actual == expected, f"expected {expected}, got {actual}; the audit exits {audit.returncode}")


run_scenario(run_test, store_count=2)
