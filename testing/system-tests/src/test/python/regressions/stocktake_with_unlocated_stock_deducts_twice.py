"""Without a cut, theft or mistake, a stocktake deducts sold goods twice for good if the item has unlocated stock.
0.4.0 ends correctly.

Trigger: import 10 units without a store; they are at store 2. Store 1 receives 6. Store 3 sells 6, which store 1
hands over. The stores count 0, 10 and 0, in the order 1, 2, 3, twice. Expected: the balance is 10, and store 2
sells 10. CONTROL=1 counts in the order 2, 1, 3.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    import_product,
    is_listed_for_recount,
    post_line,
    read_balance,
    run_scenario,
)
from merge_support import wait_for_merges


def check_stocktake(chain, is_control=IS_CONTROL, prefix=""):
    sku = f"{prefix}rice"
    import_product(chain, sku, 10)
    post_line(chain, 1, "deliveries", sku, 6)
    post_line(chain, 3, "sales", sku, 6)
    wait_for_merges(chain, 1, 3)
    for store in 2 * ((2, 1, 3) if is_control else (1, 2, 3)):
        post_line(chain, store, "counts", sku, 10 if store == 2 else 0, corrects=None)
        chain.wait_for_merge(store)
    wait_for_merges(chain)
    is_listed = any(is_listed_for_recount(chain, store, sku) for store in (1, 2, 3))
    balance, status = read_balance(chain, sku), chain.post_sale(2, sku, 10).status
    assert_outcome(
        balance == 10 and status == 201,
        f"store 2 has counted 10 twice; the balance is {balance}, its sale of 10 got {status}, "
        f"listed in /v1/recounts: {is_listed}",
    )


if __name__ == "__main__":
    run_scenario(check_stocktake, store_count=3)
