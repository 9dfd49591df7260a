"""A sale with goods_in_hand that is voided and booked again, as after a declined payment, must keep its flag, so that
the store's next count reserves none of its units.

Trigger: store 1 has a record of 0 and 7 unrecorded units, and store 2 has 30. Store 1 sells the 7 with goods_in_hand,
voids the sale and repeats it. Both stores count.
Expected: the balance is 30. CONTROL=1 leaves the first sale and its void out.
"""

from harness import IS_CONTROL, assert_outcome, create_located_item, post_line, read_balance, run_scenario, void_sale
from merge_support import wait_for_merges


def check_balance(chain):
    create_located_item(chain, "tea", {1: 0, 2: 30})
    wait_for_merges(chain, 1, 2)
    if not IS_CONTROL:
        receipt = post_line(chain, 1, "sales", "tea", 7, goods_in_hand=True)
        wait_for_merges(chain, 1)
        void_sale(chain, receipt)
        wait_for_merges(chain, 1)
    post_line(chain, 1, "sales", "tea", 7, goods_in_hand=True)
    wait_for_merges(chain, 1)
    for store, quantity in ((1, 0), (2, 30)):
        post_line(chain, store, "counts", "tea", quantity, corrects=None)
        wait_for_merges(chain, store)
    balance, status = read_balance(chain, "tea"), chain.post_sale(2, "tea", 30).status
    assert_outcome(
        balance == 30 and status == 201,
        f"store 2 has 30 free units; the balance is {balance}, and its sale of 30 got {status}",
    )


if __name__ == "__main__":
    run_scenario(check_balance, store_count=2)
