"""Store 2 sells the 10 units of store 1's stock record. In a cut, store 1 counts 0, and then receives 24 units.

Expected: the balance is 24 after the heal. CONTROL=1 has store 1 sell the 10 units itself.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    reconnect_store,
    run_scenario,
    wait_for_settlement,
)


def check_delivery_is_kept(chain):
    create_located_item(chain, "milk", {1: 10, 2: 0})
    seller = 1 if IS_CONTROL else 2
    post_line(chain, seller, "sales", "milk", 10)
    wait_for_settlement(chain, seller)
    chain.cut_store(1)
    post_line(chain, 1, "counts", "milk", 0)
    post_line(chain, 1, "deliveries", "milk", 24)
    reconnect_store(chain, 1)

    on_hand = chain.read_hub("/v1/items/milk")["on_hand"]
    assert_outcome(on_hand == 24, f"on_hand is {on_hand} after a count of 0 and a delivery of 24, expected 24")


run_scenario(check_delivery_is_kept, store_count=2)
