"""An item has 60 unlocated units, and store 1 counts 40. The stock import skips its row of 20, as documented.

It must skip that row after a restore too. CONTROL=1 does not repeat the import.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    import_product,
    post_line,
    read_balance,
    run_scenario,
    wait_for_settlement,
)


def run_repeated_row(chain):
    import_product(chain, "tea", 60)
    post_line(chain, 1, "counts", "tea", 40)
    wait_for_settlement(chain, 1)
    path = chain.write_csv("store,sku,stock", [(1, "tea", 20)])
    chain.run_command("import stock", path)
    chain.restore_hubs()
    if not IS_CONTROL:
        chain.run_command("import stock", path)
    chain.wait_for_resets()
    post_line(chain, 1, "counts", "tea", 40)  # The recount that the runbook recommends.
    wait_for_settlement(chain, 1)
    balance = read_balance(chain, "tea")
    audit = chain.run_command("audit", check=False)
    assert_outcome(balance == 60, f"balance {balance}, expected 60; audit exit code {audit.returncode}")


run_scenario(run_repeated_row)
