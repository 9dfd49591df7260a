"""An edit or a handover must not change whether an order counts as a sale in a cut.

Item "lost": store 2 books a delivery of 50 by mistake, and accepts an order of 20 in a cut. After the heal, the order
is edited without a change of its lines. The void of the delivery then reveals an overrun of 8.
Item "invented": connected store 2 accepts an order of its 6 units, and hands it over in the cut. After the heal,
store 1 books a delivery of 50 by mistake, sells 20 while connected, and voids the delivery.
Promise: P5, and docs/stock.md (an overrun that a void reveals is charged to the stores that sold the item in a cut).
Expected: one compensation, of 8 units of "lost", as with CONTROL=1, which omits the edit and hands over after the heal.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    reconnect_store,
    run_scenario,
    void_sale,
    wait_for_settlement,
)


def replace_order(chain, receipt, sku, quantity, **fields):
    replaces = {"till": receipt["till"], "sequence": receipt["sequence"]}
    post_line(chain, 2, "sales", sku, quantity, replaces=replaces, **fields)


def check_compensations(chain):
    for sku in ("lost", "invented"):
        create_located_item(chain, sku, {1: 6, 2: 6})
    deliveries = [post_line(chain, 2, "deliveries", "lost", 50)]
    connected_order = post_line(chain, 2, "sales", "invented", 6, order=True)
    wait_for_settlement(chain, 2)
    chain.cut_store(2)
    cut_order = post_line(chain, 2, "sales", "lost", 20, order=True)
    if not IS_CONTROL:
        replace_order(chain, connected_order, "invented", 6)
    reconnect_store(chain, 2)
    if IS_CONTROL:
        replace_order(chain, connected_order, "invented", 6)
    else:
        replace_order(chain, cut_order, "lost", 20, order=True)
    deliveries.append(post_line(chain, 1, "deliveries", "invented", 50))
    post_line(chain, 1, "sales", "invented", 20)
    for store in (1, 2):
        wait_for_settlement(chain, store)
    for delivery in deliveries:
        void_sale(chain, delivery)
    for store in (1, 2):
        wait_for_settlement(chain, store)

    actual = [(entry["sku"], entry["store"], entry["quantity"]) for entry in chain.read_hub_list("/v1/compensations")]
    assert_outcome(actual == [("lost", 2, 8)], f"the compensations are {actual}, expected [('lost', 2, 8)]")


run_scenario(check_compensations, store_count=2)
