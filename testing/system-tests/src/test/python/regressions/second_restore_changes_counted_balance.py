"""An item has 60 unlocated units. A row locates 40 at store 1. Store 2 counts 50 and store 1 counts 4.

Two restores must keep the balance. CONTROL=1 omits the second.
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


def run_two_restores(chain):
    import_product(chain, "tea", 60)
    import_stock(chain, "tea", {1: 40})
    for store, quantity in ((2, 50), (1, 4)):
        post_line(chain, store, "counts", "tea", quantity)
        wait_for_settlement(chain, store)
    expected = read_balance(chain, "tea")
    for _ in range(1 if IS_CONTROL else 2):
        chain.restore_hubs()
        chain.wait_for_resets()
        for store in (1, 2):
            wait_for_settlement(chain, store)
    balance = read_balance(chain, "tea")
    audit = chain.run_command("audit", "--json", "--timeout-s", 5, check=False)
    assert_outcome(
        balance == expected and audit.returncode == 0,
        f"balance {balance}, expected {expected}; audit exit code {audit.returncode}",
    )


run_scenario(run_two_restores, store_count=2)
