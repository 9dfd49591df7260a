"""A count that loses goods which another store has sold must not make a third store refuse the goods in its own record.

CONTROL=1 omits the count.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    run_scenario,
    wait_for_settlement,
)


def check_sales(chain):
    create_located_item(chain, "oil", {1: 100, 3: 90})
    for store in (1, 3):
        wait_for_settlement(chain, store)
    post_line(chain, 2, "sales", "oil", 100)
    wait_for_settlement(chain, 2)
    if not IS_CONTROL:
        post_line(chain, 1, "counts", "oil", 0, corrects=None)
        wait_for_settlement(chain, 1)
        assert_outcome(chain.read_hub("/v1/items/oil")["on_hand"] == 90, "the sold units are also deducted as lost")
    statuses = [chain.post_sale(3, "oil", 10, goods_in_hand=True).status for _ in range(9)]
    assert_outcome(statuses == [201] * 9, f"store 3 has 90 units, but its 9 sales of 10 got {statuses}")


run_scenario(check_sales, store_count=3)
