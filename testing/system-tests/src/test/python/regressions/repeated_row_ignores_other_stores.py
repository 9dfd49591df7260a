"""Two connected stores receive and sell goods, and their stock is then imported. The hubs are restored, and the import
is repeated.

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


def read_balances(chain):
    for store in (1, 2):
        wait_for_settlement(chain, store)
    return {sku: read_balance(chain, sku) for sku in ("tea", "milk")}


def run_test(chain):
    for sku in ("tea", "milk"):
        import_product(chain, sku)
    post_line(chain, 1, "deliveries", "tea", 80)
    post_line(chain, 2, "deliveries", "tea", 80)
    post_line(chain, 2, "deliveries", "milk", 80)
    wait_for_settlement(chain, 2)
    post_line(chain, 1, "sales", "milk", 40)
    wait_for_settlement(chain, 1)
    rows = [(1, "tea", 20), (2, "tea", 20), (1, "milk", 10), (2, "milk", 80)]
    stock_file = chain.write_csv("store,sku,stock", rows)
    chain.run_command("import stock", stock_file)
    post_line(chain, 1, "sales", "milk", 5)
    expected, initial = {"tea": 40, "milk": 85}, read_balances(chain)
    require_precondition(initial == expected, f"before the restore: {initial}")

    chain.restore_hubs()
    chain.run_command("import stock", stock_file)
    chain.wait_for_resets()
    actual = read_balances(chain)
    audit = chain.run_command("audit", check=False)
    assert_outcome(actual == expected, f"expected {expected}, got {actual}; the audit exits {audit.returncode}")


run_scenario(run_test, store_count=2)
