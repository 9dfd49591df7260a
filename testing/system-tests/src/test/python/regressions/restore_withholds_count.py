"""A connected store sells 9 units in hand above its record and counts 0. The other store then sells its own 9 units.

Nothing was oversold, so a restore must leave balances of 0 and no compensation. CONTROL=1 omits the
last sale.
"""

import time

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_balance,
    run_scenario,
    wait_for_settlement,
)

STORES_BY_SKU = {"milk": (1, 2), "tea": (2, 1)}


def read_state(chain):
    return {sku: read_balance(chain, sku) for sku in STORES_BY_SKU}, len(chain.read_hub_list("/v1/compensations"))


def run_test(chain):
    for sku, (_, stocked_store) in STORES_BY_SKU.items():
        create_located_item(chain, sku, {stocked_store: 9})
    for sku, (counting_store, stocked_store) in STORES_BY_SKU.items():
        post_line(chain, counting_store, "sales", sku, 9, goods_in_hand=True)
        post_line(chain, counting_store, "counts", sku, 0)
        wait_for_settlement(chain, counting_store)
        if not IS_CONTROL:
            post_line(chain, stocked_store, "sales", sku, 9)
            chain.wait_for_merge(stocked_store)
    expected = read_state(chain)
    chain.restore_hubs()
    chain.wait_for_resets()
    time.sleep(4)
    actual = read_state(chain)
    assert_outcome(actual == expected, f"expected balances and compensation count {expected}, got {actual}")


run_scenario(run_test, store_count=2)
