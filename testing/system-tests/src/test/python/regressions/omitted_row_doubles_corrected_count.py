"""After a restore, a stock row is left out, as the README advises, and its store had corrected a mistyped count.

An item has 60 unlocated units. A row locates 40 at store 1, which sells 1, counts 4 and corrects that to 40. Without
the row, the resync evaluates the first count anew, but repeats the correction's decision to take only 1 unit from
unlocated stock, so it creates 35 units.

CONTROL=1 omits the mistyped count.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    import_product,
    import_stock,
    post_line,
    read_balance,
    require_precondition,
    run_scenario,
    wait_for_settlement,
)


def run_omitted_row(chain):
    import_product(chain, "tea", 60)
    chain.back_up_hubs()
    import_stock(chain, "tea", {1: 40})
    post_line(chain, 1, "sales", "tea", 1)
    if not IS_CONTROL:
        post_line(chain, 1, "counts", "tea", 4)
        wait_for_settlement(chain, 1)
    post_line(chain, 1, "counts", "tea", 40)
    wait_for_settlement(chain, 1)
    original_balance = read_balance(chain, "tea")
    chain.restore_hubs()
    chain.resync_stores("--catalog-only")
    resync = chain.resync_stores(check=False)
    require_precondition(resync.returncode in (0, 1), resync.stderr)
    wait_for_settlement(chain, 1)
    balance = read_balance(chain, "tea")
    audit = chain.run_command("audit", check=False)
    assert_outcome(
        balance == 59,
        f"balance {balance}, expected 59; {original_balance} before the restore; audit exit code {audit.returncode}",
    )


run_scenario(run_omitted_row)
