"""A write-off must not take unlocated units that another store has sold, after a delivery has raised that store's
record.

CONTROL=1 delivers to store 3 instead.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    import_product,
    post_line,
    run_scenario,
    wait_for_settlement,
)


def check_write_off(chain):
    import_product(chain, "tea", 30)
    post_line(chain, 2, "sales", "tea", 25)
    post_line(chain, 3 if IS_CONTROL else 2, "deliveries", "tea", 25)
    for store in (2, 3):
        wait_for_settlement(chain, store)
    response = chain.post_operation(1, "write-offs", lines=[{"sku": "tea", "quantity": 30}])
    assert_outcome(response.status == 409, f"5 unlocated units are unsold, but a write-off of 30 got {response.status}")


run_scenario(check_write_off, store_count=3)
