"""A count's loss in a cut must stay shortfall if the store has sold nothing net in that cut.

Store 2 has 10 units, and connected store 1 sells 4 of them. In a cut, store 2 either sells 6 and voids that sale, or
hands over an order of 6 that it accepted while connected. It then counts a loss, which leaves a balance of -4.
Promise: docs/stock.md (a loss that exceeds the balance is shortfall, "no compensation"; a backlog is compensated
"up to its sales").
Expected: no compensation, as with CONTROL=1, which sends the sale, its void and the handover before the cut.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_store_item,
    reconnect_store,
    require_precondition,
    run_scenario,
    void_sale,
    wait_for_settlement,
    wait_until,
)

SKUS = ("voided", "collected")


def post_neutral_operations(chain, order):
    void_sale(chain, post_line(chain, 2, "sales", "voided", 6))
    post_line(chain, 2, "sales", "collected", 6, replaces={"till": order["till"], "sequence": order["sequence"]})


def check_compensations(chain):
    for sku in SKUS:
        create_located_item(chain, sku, {1: 0, 2: 10})
    order = post_line(chain, 2, "sales", "collected", 6, order=True)
    for sku in SKUS:
        post_line(chain, 1, "sales", sku, 4)
    if IS_CONTROL:
        post_neutral_operations(chain, order)
    for store in (1, 2):
        wait_for_settlement(chain, store)
    has_slice = wait_until(lambda: read_store_item(chain, 2, "voided")["slice_if_cut"] >= 6)
    require_precondition(has_slice, "store 2 has no slice of 6")
    chain.cut_store(2)
    if not IS_CONTROL:
        post_neutral_operations(chain, order)
    for sku in SKUS:
        post_line(chain, 2, "counts", sku, 0, corrects=None)
    reconnect_store(chain, 2)

    actual = [(entry["sku"], entry["store"], entry["quantity"]) for entry in chain.read_hub_list("/v1/compensations")]
    assert_outcome(not actual, f"the compensations are {actual}, expected none")


run_scenario(check_compensations, store_count=2)
