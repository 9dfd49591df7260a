"""A correction that stops at a balance of 0 is remembered in full, so the next one creates stock. No fault, no race.

Store 1 counts its 30 units, and store 2 sells 20 of them by a borrow. Within the hour store 1 counts 3 by mistake,
and corrects that to 30 at once. The correction must restore the balance of 10 (docs/stock.md, "Mistyped counts"), and
the connected chain must not sell more than its 30 units (G3). An `import stock` row can replace the first count.

With CONTROL=1, a delivery replaces the first count, so the mistyped count is not itself a correction.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    import_product,
    post_line,
    read_balance,
    require_precondition,
    run_scenario,
    wait_for_settlement,
)


def run_two_corrections(chain):
    import_product(chain, "kettle")
    post_line(chain, 1, "deliveries" if IS_CONTROL else "counts", "kettle", 30)
    wait_for_settlement(chain, 1)
    post_line(chain, 2, "sales", "kettle", 20)
    wait_for_settlement(chain, 2)
    require_precondition(read_balance(chain, "kettle") == 10, "expected a balance of 10")
    for quantity in (3, 30):
        post_line(chain, 1, "counts", "kettle", quantity)
        wait_for_settlement(chain, 1)
    item = chain.read_hub("/v1/items/kettle")
    sale = chain.post_sale(2, "kettle", 27)
    assert_outcome(
        item["on_hand"] == 10 and not sale.is_accepted,
        f"on_hand is {item['on_hand']}, expected 10; after 20 of 30 were sold, 27 more got {sale.status}; {item}",
    )


run_scenario(run_two_corrections, store_count=2)
