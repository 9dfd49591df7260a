"""A second restore makes the audit forget an item whose balance the first restore changed.

An item has 60 unlocated units. A row locates 40 at store 1. Store 2 counts 50 and store 1 counts 4: the balance is 60.
After a restore without the row, the balance is 90, and the audit names the item. That resync overwrites the count's
decision at the store, so after another restore of the same backup the balance is 90 again, but the audit passes.

CONTROL=1 omits the second restore.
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
    chain.back_up_hubs()
    import_stock(chain, "tea", {1: 40})
    for store, quantity in ((2, 50), (1, 4)):
        post_line(chain, store, "counts", "tea", quantity)
        wait_for_settlement(chain, store)
    expected = read_balance(chain, "tea")
    for _ in range(1 if IS_CONTROL else 2):
        chain.restore_hubs()
        chain.resync_stores("--catalog-only")
        chain.resync_stores()
        for store in (1, 2):
            wait_for_settlement(chain, store)
    balance = read_balance(chain, "tea")
    audit = chain.run_command("audit", "--json", "--timeout-s", 5, check=False)
    assert_outcome(
        balance == expected or (audit.returncode == 1 and '"tea"' in audit.stdout),
        f"balance {balance}, expected {expected}; audit exit code {audit.returncode}",
    )


run_scenario(run_two_restores, store_count=2)
