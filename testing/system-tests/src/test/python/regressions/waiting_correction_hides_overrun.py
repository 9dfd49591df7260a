"""A region's stores 1 and 2 are cut off. One sells 29 of its 30 units, counts 100 instead of 1, and corrects that.
The other sells its whole slice, and the connected store 3 all but one unit of its exclusive part, so the item is
oversold. Stores 1 and 2 then reconnect together.
Expected (B5, G7, docs/stock.md "Mistyped counts"): the counts cancel out, and every overrun is compensated.
CONTROL=1 omits the mistyped count.
"""

import time

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_store_item,
    require_precondition,
    run_scenario,
    wait_for_settlement,
)

TOTAL_STOCK = 36
# Either store's backlog may be merged first, so each store mistypes one item.
COUNTING_STORE_BY_SKU = {"milk": 1, "rice": 2}


def check_compensations(chain):
    for sku, counting_store in COUNTING_STORE_BY_SKU.items():
        create_located_item(chain, sku, {1: 3, 2: 3, 3: 3} | {counting_store: 30})
    time.sleep(3)
    chain.run_command("cluster cut", "--stores", "1,2")
    for store in (1, 2):
        chain.wait_for_mode(store, "partitioned")
    time.sleep(3)
    overrun_by_sku = {}
    for sku, counting_store in COUNTING_STORE_BY_SKU.items():
        quantity_by_store = {store: read_store_item(chain, store, sku)["slice_if_cut"] for store in (1, 2)}
        quantity_by_store[counting_store] = 29
        quantity_by_store[3] = read_store_item(chain, 3, sku)["slice"] - 1
        for store, quantity in quantity_by_store.items():
            post_line(chain, store, "sales", sku, quantity)
        if not IS_CONTROL:
            post_line(chain, counting_store, "counts", sku, 100)
        post_line(chain, counting_store, "counts", sku, 1)
        overrun_by_sku[sku] = sum(quantity_by_store.values()) - TOTAL_STOCK
        print(sku, "sold", quantity_by_store)
    chain.heal_store("1,2")
    for store in (1, 2):
        chain.wait_for_mode(store, "connected")
        wait_for_settlement(chain, store)
    time.sleep(5)
    compensated_by_sku = {}
    for sku in overrun_by_sku:
        item = chain.read_hub(f"/v1/items/{sku}")
        print(sku, {name: item[name] for name in ("sold", "on_hand", "debt", "compensated", "adjusted", "unlocated")})
        compensated_by_sku[sku] = item["compensated"]
    require_precondition(min(overrun_by_sku.values()) > 0, f"an item is not oversold: {overrun_by_sku}")
    assert_outcome(compensated_by_sku == overrun_by_sku, f"oversold {overrun_by_sku}, compensated {compensated_by_sku}")


run_scenario(check_compensations, store_count=3, cluster_options=["--wan-rtt-ms", 100])
