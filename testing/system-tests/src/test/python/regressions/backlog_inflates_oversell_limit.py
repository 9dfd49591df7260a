"""A count's loss and a later delivery in one backlog double the item's peak stock, and so its default oversell_limit.

Store 1 has all 90 units. In a cut it counts 0, and then receives 90. The chain never had more than 90, so the
default limit must stay 30, and a second cut may oversell at most 30 (G5).

With CONTROL=1, store 1 is connected during the count and the delivery.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_balance,
    reconnect_store,
    require_precondition,
    run_scenario,
    wait_for_settlement,
    wait_until,
)


def run_loss_and_delivery(chain):
    create_located_item(chain, "milk", {1: 0, 2: 0})
    post_line(chain, 1, "deliveries", "milk", 90)
    wait_for_settlement(chain, 1)
    if not IS_CONTROL:
        chain.cut_store(1)
    post_line(chain, 1, "counts", "milk", 0)
    if IS_CONTROL:
        wait_for_settlement(chain, 1)
    post_line(chain, 1, "deliveries", "milk", 90)
    reconnect_store(chain, 1)
    require_precondition(read_balance(chain, "milk") == 90, "expected a balance of 90")
    limit = chain.read_hub("/v1/items/milk")["oversell_limit"]

    chain.cut_store(1)
    require_precondition(wait_until(lambda: chain.read_hub("/v1/stores/1")["is_reclaimable"]), "no reclaim")
    sold_count = sum(chain.post_sale(store, "milk").is_accepted for store in (1, 2) for _ in range(100))
    reconnect_store(chain, 1)
    assert_outcome(
        limit == 30 and sold_count <= 120,
        f"peak stock 90, but oversell_limit is {limit}, expected 30; sold {sold_count} of 90, "
        f"balance {read_balance(chain, 'milk')}",
    )


run_scenario(run_loss_and_delivery, store_count=2)
