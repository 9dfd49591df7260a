"""A recall that was computed before a delivery removes that delivery from the slice, as the store's link fails.

The link of store 1 loses its outbound direction. The store books a delivery of 100 units, and store 2
borrows the item. Once store 1 is partitioned, it must be able to sell the 100 units on its shelf.

With CONTROL=1, store 2 does not borrow.
"""

from harness import IS_CONTROL, assert_outcome, cut_outbound_direction, import_product, post_line, read_store_item
from harness import require_precondition, run_scenario, wait_until


def run_recall_after_delivery(chain):
    import_product(chain, "milk", 8)
    has_half = wait_until(lambda: read_store_item(chain, 1, "milk")["slice"] == 4)
    require_precondition(has_half, "store 1 does not hold half of the stock")
    cut_outbound_direction(chain, 1)
    post_line(chain, 1, "deliveries", "milk", 100)
    if not IS_CONTROL:
        chain.post_sale(2, "milk", 5)
    chain.wait_for_mode(1, "partitioned")
    item = read_store_item(chain, 1, "milk")
    sale = chain.post_sale(1, "milk", 20, goods_in_hand=True)
    assert_outcome(
        sale.is_accepted,
        f"stock is {item['stock']}, but slice_if_cut is {item['slice_if_cut']}, and a sale of 20 gets {sale.status} "
        f"{sale.body.get('short_lines')}",
    )


run_scenario(run_recall_after_delivery, store_count=2)
