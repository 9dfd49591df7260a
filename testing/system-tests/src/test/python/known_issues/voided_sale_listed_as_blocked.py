"""A sale that was voided before the item's block must not be listed as a sale of the blocked item.

Trigger: store 1's link fails. Within its 3 s lease it sells 5 units. Once partitioned it voids that
sale. The hub then blocks
the item. With CONTROL=1 the store sells only once it is partitioned.
Promise: H6. Expected: no blocked_item_sold discrepancy.
May pass by chance.
"""
from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    reconnect_store,
    require_accepted,
    require_precondition,
    run_scenario,
    void_sale,
    wait_for_settlement,
)


def run_void(chain):
    create_located_item(chain, "HAM", {1: 50})
    wait_for_settlement(chain, 1)
    chain.cut_store(1) if IS_CONTROL else chain.run_command("cluster cut", "--stores", 1)
    receipt = post_line(chain, 1, "sales", "HAM", 5)
    require_precondition(IS_CONTROL or receipt["mode"] == "connected", "the lease ended before the sale")
    chain.wait_for_mode(1, "partitioned")
    void_sale(chain, receipt)
    require_accepted(chain.send_to_hub("PUT", "/v1/items/HAM", {"blocked": True}))
    reconnect_store(chain, 1)
    discrepancies = chain.read_hub_list("/v1/discrepancies")
    assert_outcome(
        not discrepancies, f"sold is {chain.read_hub('/v1/items/HAM')['sold']}, but the hub lists {discrepancies}"
    )


run_scenario(run_void)
