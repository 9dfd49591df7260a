"""After a restore, a stock row is left out, as the README advises for a store that does not answer.

An item has 60 unlocated units. A row locates 40 at store 1, which then counts 38. Without the row, the resync repeats
the count's decision to take nothing from unlocated stock, so it creates 38 units.

CONTROL=1 repeats the row.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    import_product,
    import_stock,
    post_line,
    read_balance,
    run_scenario,
    wait_for_settlement,
)


def run_omitted_row(chain):
    import_product(chain, "tea", 60)
    chain.back_up_hubs()
    import_stock(chain, "tea", {1: 40})
    post_line(chain, 1, "sales", "tea", 1)
    post_line(chain, 1, "counts", "tea", 38)
    wait_for_settlement(chain, 1)
    chain.restore_hubs()
    chain.resync_stores("--catalog-only")
    if IS_CONTROL:
        path = chain.write_csv("store,sku,stock", [(1, "tea", 40)])
        chain.run_command("import stock", path)
    chain.resync_stores()
    wait_for_settlement(chain, 1)
    balance = read_balance(chain, "tea")
    audit = chain.run_command("audit", check=False)
    assert_outcome(balance in (58, 59), f"balance {balance}, expected 58 or 59; audit exit code {audit.returncode}")


run_scenario(run_omitted_row)
