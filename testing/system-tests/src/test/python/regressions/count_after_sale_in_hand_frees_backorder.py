"""A count frees backordered units if its store has also sold unlocated units in hand. 0.4.0 keeps them reserved.

Trigger: import 2 units without a store, and store 2 sells them with goods_in_hand. Store 1 receives 30. Cut-off
store 2 sells 3, and store 1 sells its 30, so 3 are backordered. Store 2 counts 0, and store 1 receives the 3
backordered units. Expected: the balance is 0, and a sale is refused. CONTROL=1 sells the 2 units without
goods_in_hand.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    import_product,
    post_line,
    read_balance,
    read_store_item,
    reconnect_store,
)
from harness import require_precondition, run_scenario, wait_until
from merge_support import list_compensations, wait_for_merges


def check_backorder(chain, is_control=IS_CONTROL, prefix=""):
    sku = f"{prefix}salt"
    import_product(chain, sku, 2)
    post_line(chain, 2, "sales", sku, 2, goods_in_hand=not is_control)
    post_line(chain, 1, "deliveries", sku, 30)
    wait_for_merges(chain, 1, 2)
    require_precondition(
        wait_until(lambda: read_store_item(chain, 2, sku)["slice_if_cut"] >= 3, 15), "store 2 has no slice of 3"
    )
    chain.cut_store(2)
    post_line(chain, 2, "sales", sku, 3)
    require_precondition(wait_until(lambda: chain.post_sale(1, sku, 30).is_accepted, 20, 1), "store 1 cannot sell 30")
    reconnect_store(chain, 2)
    compensations = [entry for entry in list_compensations(chain) if entry[1] == sku]
    require_precondition(sum(entry[3] for entry in compensations) == 3, f"the compensations are {compensations}")
    post_line(chain, 2, "counts", sku, 0, corrects=None)
    wait_for_merges(chain, 2)
    post_line(chain, 1, "deliveries", sku, 3)
    wait_for_merges(chain, 1)
    balance, status = read_balance(chain, sku), chain.post_sale(1, sku, 2).status
    assert_outcome(
        balance == 0 and status != 201,
        f"the chain has only the 3 units of {compensations}; the balance is {balance}, and a sale of 2 got {status}",
    )


if __name__ == "__main__":
    run_scenario(check_backorder, store_count=3)
