"""Store 1 has 18 units, sells 24 in a cut, and counts 0. The hubs are restored, and store 1 reconnects before store 2,
which has never touched the item.

Expected: one compensation of 6 units once both have reconnected (P5). CONTROL=1 restores no hub.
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
    wait_until,
)


def run_test(chain):
    create_located_item(chain, "milk", {1: 18})
    require_precondition(wait_until(lambda: read_store_item(chain, 1, "milk")["slice_if_cut"] == 24), "no margin of 6")
    chain.wait_for_merge(1)
    chain.cut_store(1)
    chain.cut_store(2)
    post_line(chain, 1, "sales", "milk", 24)
    post_line(chain, 1, "counts", "milk", 0, corrects=None)
    if not IS_CONTROL:
        chain.restore_hubs()
    reconnect_store(chain, 1)
    reconnect_store(chain, 2)
    wait_until(lambda: chain.read_hub_list("/v1/compensations"))
    quantities = [row["quantity"] for row in chain.read_hub_list("/v1/compensations")]
    assert_outcome(
        quantities == [6], f"compensations are {quantities}, expected [6]: {chain.read_hub('/v1/items/milk')}"
    )


run_scenario(run_test, store_count=2)
