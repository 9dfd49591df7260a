"""A count's loss in a cut must stay shortfall if the store has only written units off in that cut.

Store 2 has 10 units, and connected store 1 sells 4 of them. In a cut, store 2 writes off 6 and counts 0.
Promise: docs/stock.md (a backlog is compensated "up to its sales").
Expected: no compensation, as with CONTROL=1, which sends the write-off before the cut.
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
    wait_for_settlement,
    wait_until,
)


def check_compensations(chain):
    create_located_item(chain, "milk", {1: 0, 2: 10})
    post_line(chain, 1, "sales", "milk", 4)
    for store in (1, 2):
        wait_for_settlement(chain, store)
    has_slice = wait_until(lambda: read_store_item(chain, 2, "milk")["slice_if_cut"] >= 6)
    require_precondition(has_slice, "store 2 has no slice of 6")
    if IS_CONTROL:
        post_line(chain, 2, "write-offs", "milk", 6)
        wait_for_settlement(chain, 2)
    chain.cut_store(2)
    if not IS_CONTROL:
        post_line(chain, 2, "write-offs", "milk", 6)
    post_line(chain, 2, "counts", "milk", 0, corrects=None)
    reconnect_store(chain, 2)

    actual = [(entry["store"], entry["quantity"]) for entry in chain.read_hub_list("/v1/compensations")]
    assert_outcome(not actual, f"the compensations are {actual}, expected none")


run_scenario(check_compensations, store_count=2)
