"""Head office opens store 3, whose hosts are not installed yet. Store 1 oversells in a cut, the hubs are restored, and
store 1 heals.

Store 3 has never connected, so it has no slice and no operation. Stores 1 and 2 are connected and merged. Expected
(P5): the overrun of store 1 has its compensation within 60 s of the heal. CONTROL=1 does not open store 3.
"""

import time

from harness import (
    IS_CONTROL,
    assert_outcome,
    read_balance,
    require_accepted,
    require_precondition,
    run_scenario,
    wait_until,
)

COMPENSATION_TIMEOUT_S = 75


def sell_until_refusal(chain, store):
    return next(count for count in range(200) if not chain.post_sale(store, "tea").is_accepted)


def check_overrun_is_compensated(chain):
    chain.create_item("tea", 30)
    if not IS_CONTROL:
        require_accepted(chain.send_to_hub("PUT", "/v1/stores/3", {}))
    wait_until(lambda: chain.read_hub("/v1/propagation")["lagging_store_count"] == 0, 10)
    time.sleep(2)
    chain.cut_store(1)
    sold_quantity = sell_until_refusal(chain, 1)
    time.sleep(17)  # The hubs reclaim a slice after 15 s of silence.
    sold_quantity += sell_until_refusal(chain, 2)
    require_precondition(sold_quantity > 30, f"the stores sold only {sold_quantity} of 30 units")
    chain.wait_for_merge(2)
    chain.restore_hubs()
    chain.wait_for_resets(2)

    chain.heal_store(1)
    wait_until(lambda: chain.read_hub_list("/v1/compensations"), COMPENSATION_TIMEOUT_S, interval_s=1)
    compensated_quantity = sum(row["quantity"] for row in chain.read_hub_list("/v1/compensations"))
    (shard,) = chain.read_hub("/v1/backup")["shards"]
    assert_outcome(
        compensated_quantity == sold_quantity - 30,
        f"{COMPENSATION_TIMEOUT_S} s after the heal, "
        f"store 1 is {chain.read_mode(1)} and the balance is {read_balance(chain, 'tea')}, "
        f"but {compensated_quantity} units are compensated; stores_awaiting_reset is {shard['stores_awaiting_reset']}",
    )


run_scenario(check_overrun_is_compensated, store_count=2)
