"""An item has 60 unlocated units. A row locates 40 at store 1, which sells 1, counts 4 and corrects that to 40.

A restore of the hubs, after which the row is not repeated, must create no stock. CONTROL=1 omits the mistyped
count.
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
    if not IS_CONTROL:
        post_line(chain, 1, "counts", "tea", 4)
        wait_for_settlement(chain, 1)
    post_line(chain, 1, "counts", "tea", 40)
    wait_for_settlement(chain, 1)
    original_balance = read_balance(chain, "tea")
    chain.restore_hubs()
    chain.wait_for_resets()
    wait_for_settlement(chain, 1)
    balance = read_balance(chain, "tea")
    audit = chain.run_command("audit", check=False)
    assert_outcome(
        balance == 59,
        f"balance {balance}, expected 59; {original_balance} before the restore; audit exit code {audit.returncode}",
    )


run_scenario(run_omitted_row)
