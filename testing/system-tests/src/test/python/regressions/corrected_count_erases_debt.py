"""A mistyped count that is corrected at once must not erase a backorder's debt.

Trigger: a partition oversells TEA, which gets a debt. Store 1 counts 100 by mistake and, once that is merged, 0.
With CONTROL=1 it counts only 0.
Promise: docs/stock.md (a correction "first undoes what that count did to the balance"), G9.
Expected: the balance is the same as before the counts.
"""
from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_balance,
    read_store_item,
    reconnect_store,
    require_precondition,
    run_scenario,
    wait_for_settlement,
)


def run_counts(chain):
    create_located_item(chain, "TEA", {1: 30, 2: 30})
    wait_for_settlement(chain, 1)
    for store in (1, 2):
        chain.cut_store(store)
    for store in (1, 2):
        post_line(chain, store, "sales", "TEA", read_store_item(chain, store, "TEA")["slice_if_cut"])
    for store in (1, 2):
        reconnect_store(chain, store)
    old_balance = read_balance(chain, "TEA")
    require_precondition(old_balance < 0, f"balance {old_balance} is not negative")
    for quantity in [0] if IS_CONTROL else [100, 0]:
        post_line(chain, 1, "counts", "TEA", quantity)
        wait_for_settlement(chain, 1)
    item = chain.read_hub("/v1/items/TEA")
    assert_outcome(read_balance(chain, "TEA") == old_balance, f"expected balance {old_balance}, got {item}")


run_scenario(run_counts, store_count=2)
