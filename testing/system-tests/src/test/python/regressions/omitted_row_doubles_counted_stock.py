"""An item has 60 unlocated units. A row locates 40 at store 1, which then counts 38.

A restore of the hubs must create no stock. CONTROL=1 repeats the row.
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
    import_stock(chain, "tea", {1: 40})
    post_line(chain, 1, "sales", "tea", 1)
    post_line(chain, 1, "counts", "tea", 38)
    wait_for_settlement(chain, 1)
    chain.restore_hubs()
    if IS_CONTROL:
        path = chain.write_csv("store,sku,stock", [(1, "tea", 40)])
        chain.run_command("import stock", path)
    chain.wait_for_resets()
    wait_for_settlement(chain, 1)
    balance = read_balance(chain, "tea")
    audit = chain.run_command("audit", check=False)
    assert_outcome(balance in (58, 59), f"balance {balance}, expected 58 or 59; audit exit code {audit.returncode}")


run_scenario(run_omitted_row)
