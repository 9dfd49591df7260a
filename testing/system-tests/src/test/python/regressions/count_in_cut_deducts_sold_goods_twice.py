"""Sold goods are deducted twice for good if the holder's count is merged without the sale before it. 0.4.0 ends
correctly.

Trigger: the holder has 20 units and store 3 has 20. The seller sells 3 of the holder's, which hands them over and
counts 17. Either the holder or the seller is cut off meanwhile. After the heal, all stores count twice. Expected:
the balance is 37, and store 3 sells 37. CONTROL=1 leaves the cut out.
"""

import time

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_balance,
    read_store_item,
    reconnect_store,
)
from harness import require_precondition, run_scenario, wait_until
from merge_support import wait_for_merges


def check_handovers(chain, is_control=IS_CONTROL, prefix=""):
    roles = {f"{prefix}cut-holder": (2, 1), f"{prefix}cut-seller": (1, 2)}
    for sku, (holder, seller) in roles.items():
        create_located_item(chain, sku, {holder: 20, seller: 0, 3: 20})
    has_slice = wait_until(lambda: read_store_item(chain, 2, f"{prefix}cut-seller")["slice_if_cut"] >= 3)
    require_precondition(has_slice, "store 2 has no margin of 3")
    if not is_control:
        chain.cut_store(2)
        time.sleep(6)  # The hubs declare the cut later than the store.
    for sku, (holder, seller) in roles.items():
        post_line(chain, seller, "sales", sku, 3)
    wait_for_merges(chain, 1)
    for sku, (holder, seller) in roles.items():
        post_line(chain, holder, "counts", sku, 17, corrects=None)
    wait_for_merges(chain, 1)
    reconnect_store(chain, 2)
    for _ in range(2):
        for sku, (holder, seller) in roles.items():
            for store, quantity in {seller: 0, holder: 17, 3: 20}.items():
                post_line(chain, store, "counts", sku, quantity, corrects=None)
        wait_for_merges(chain, 1, 2, 3)
    listed_skus = {entry["sku"] for entry in chain.read_hub_list("/v1/recounts")}
    results = {sku: (read_balance(chain, sku), sku in listed_skus, chain.post_sale(3, sku, 37).status) for sku in roles}
    assert_outcome(
        all(balance == 37 and status == 201 for balance, _, status in results.values()),
        f"the shelves have 37 units; (balance, is listed in /v1/recounts, status of a sale of 37): {results}",
    )


if __name__ == "__main__":
    run_scenario(check_handovers, store_count=3)
