"""After the backup, a store sells units that another has received, and their stock is imported. The hubs are
restored, and the import is repeated by the runbook. There is no count, cut, earlier repair or earlier release.
Promise: 'A stock or account row still has its original effect, if its store received it, runs this release, has not
been resynced or salvaged since, and is in the resync' (docs/operations.md). Expected: the balances are as before the
restore. CONTROL=1 takes the backup after the stores' operations, and still before the import.
"""

from harness import (
    IS_CONTROL,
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
    if not IS_CONTROL:
        chain.back_up_hubs()
    for sku, (selling_store, other_store) in STORES_BY_SKU.items():
        post_line(chain, other_store, "deliveries", sku, 80)
        wait_for_settlement(chain, other_store)
        post_line(chain, selling_store, "sales", sku, 130)
    read_balances(chain)
    if IS_CONTROL:
        chain.back_up_hubs()
    rows = [(store, sku, 100) for sku, stores in STORES_BY_SKU.items() for store in stores]
    stock_file = chain.write_csv("store,sku,stock", rows)
    chain.run_command("import stock", stock_file)
    read_balances(chain)
    for sku, (selling_store, _) in STORES_BY_SKU.items():
        post_line(chain, selling_store, "sales", sku, 30)
    expected, initial = {"tea": 170, "milk": 170}, read_balances(chain)
    require_precondition(initial == expected, f"before the restore: {initial}")

    chain.restore_hubs()
    chain.resync_stores("--catalog-only")
    chain.run_command("import stock", stock_file)
    chain.resync_stores()
    actual = read_balances(chain)
    audit = chain.run_command("audit", check=False)
    assert_outcome(actual == expected, f"expected {expected}, got {actual}; the audit exits {audit.returncode}")


run_scenario(run_test, store_count=2)
