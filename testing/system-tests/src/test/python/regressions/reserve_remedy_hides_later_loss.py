"""A hub adjustment that adds reserved goods leaves the reserve, which then hides a real loss for good.

Trigger: 10 of store 1's 20 units move to store 2 unbooked. Store 1 counts 10, and store 2 sells 10 and counts 0.
The balance is 0 for 10 units (0.4.0: 10), so the operator adds `reserved_for_backorders` by a hub adjustment. Store
1's 10 units are then stolen, and all count 0. Expected: the balance is 0, and a sale is refused. CONTROL=1 sells
with goods_in_hand, which leaves no reserve.
"""

from harness import IS_CONTROL, assert_outcome, create_located_item, post_line, read_balance, run_scenario
from merge_support import wait_for_merges


def check_remedy(chain, is_control=IS_CONTROL, prefix=""):
    sku = f"{prefix}oil"
    create_located_item(chain, sku, {1: 20, 2: 0})
    post_line(chain, 1, "counts", sku, 10, corrects=None)
    wait_for_merges(chain, 1, 2)
    post_line(chain, 2, "sales", sku, 10, goods_in_hand=is_control)
    post_line(chain, 2, "counts", sku, 0, corrects=None)
    wait_for_merges(chain, 1, 2)
    reserved = chain.read_hub(f"/v1/items/{sku}")["reserved_for_backorders"]
    if reserved:
        chain.add_stock(sku, reserved)
    wait_for_merges(chain, 1, 2)
    for store in (1, 2):
        post_line(chain, store, "counts", sku, 0, corrects=None)
    wait_for_merges(chain, 1, 2)
    balance, status = read_balance(chain, sku), chain.post_sale(1, sku, 10).status
    assert_outcome(
        balance == 0 and status != 201,
        f"after an adjustment of {reserved} and a stocktake of 0, the balance is {balance}, "
        f"and a sale of 10 got {status}",
    )


if __name__ == "__main__":
    run_scenario(check_remedy, store_count=2)
