"""A store whose only operation in a cut was voided must get no compensation.

Cut-off store 2 sells, or writes off, its 6 units and voids that. After the heal, store 1 books a delivery of 50 by
mistake,
sells 20 while connected, and voids the delivery. The balance is -8.
Promise: docs/stock.md (debt: "cut-off stores have sold units that the chain lacked"; an overrun is charged "up to those
sales").
Expected: a shortfall of 8 and no compensation, as with CONTROL=1, which omits the voided operations of the cut.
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

ENDPOINTS = ("sales", "write-offs")


def check_compensations(chain):
    for sku in ENDPOINTS:
        create_located_item(chain, sku, {1: 6, 2: 6})
    has_slices = wait_until(lambda: all(read_store_item(chain, 2, sku)["slice_if_cut"] >= 6 for sku in ENDPOINTS))
    require_precondition(has_slices, "store 2 has no slice of 6")
    chain.cut_store(2)
    for endpoint in () if IS_CONTROL else ENDPOINTS:
        void_sale(chain, post_line(chain, 2, endpoint, endpoint, 6))
    reconnect_store(chain, 2)
    for sku in ENDPOINTS:
        delivery = post_line(chain, 1, "deliveries", sku, 50)
        post_line(chain, 1, "sales", sku, 20)
        wait_for_settlement(chain, 1)
        void_sale(chain, delivery)
    wait_for_settlement(chain, 1)
    compensations = chain.read_hub_list("/v1/compensations")
    actual = [(entry["sku"], entry["store"], entry["quantity"], entry["action"]) for entry in compensations]
    assert_outcome(not actual, f"the compensations are {actual}, expected none")


run_scenario(check_compensations, store_count=2)
