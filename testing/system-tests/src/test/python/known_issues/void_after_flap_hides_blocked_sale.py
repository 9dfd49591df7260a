"""The void of a merged sale must not hide a later sale of a blocked item (C6 again).

Trigger: partitioned store 1 sells 5 units. Its link returns until the hub has merged that sale, and
fails again. The hub blocks
the item. The store voids the first sale, and sells 5 units to another customer. With CONTROL=1 the
link stays up for 40 s.
Promise: H6. Expected: one blocked_item_sold discrepancy of 5 units.
May pass by chance.
"""
import time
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
    wait_until,
)


def run_void(chain):
    create_located_item(chain, "HAM", {1: 50})
    wait_for_settlement(chain, 1)
    chain.cut_store(1)
    receipt = post_line(chain, 1, "sales", "HAM", 5)
    chain.heal_store(1)
    require_precondition(wait_until(lambda: chain.read_hub("/v1/items/HAM")["sold"] == 5, interval_s=0.01), "no merge")
    time.sleep(40 if IS_CONTROL else 0)
    chain.cut_store(1)
    require_accepted(chain.send_to_hub("PUT", "/v1/items/HAM", {"blocked": True}))
    void_sale(chain, receipt)
    post_line(chain, 1, "sales", "HAM", 5)
    reconnect_store(chain, 1)
    quantities = [row["quantity"] for row in chain.read_hub_list("/v1/discrepancies")]
    assert_outcome(quantities == [5], f"blocked_item_sold quantities are {quantities}, expected [5]")


run_scenario(run_void)
