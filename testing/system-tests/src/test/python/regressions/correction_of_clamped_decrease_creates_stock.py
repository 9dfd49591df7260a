"""A correction adds back a mistyped count's whole decrease, although only a part of it was removed. No fault is needed.

Store 1 has all 30 units. Store 2 sells 4 from its slice, and before its next report (500 ms) store 1 counts 0 by
mistake. The decrease of 30 waits for a recall, and then stops at a balance of 0, after 26. Store 1 corrects the count
to 30, which must restore the balance of 26 (docs/stock.md, "Mistyped counts").

With CONTROL=1, the sale is merged before the mistyped count.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_balance,
    run_scenario,
    wait_for_settlement,
)

SKUS = [f"item-{index}" for index in range(5)]


def run_correction(chain):
    for sku in SKUS:
        create_located_item(chain, sku, {1: 0, 2: 0})
        post_line(chain, 1, "deliveries", sku, 30)
    wait_for_settlement(chain, 1)
    for sku in SKUS:
        post_line(chain, 2, "sales", sku, 4)
        if IS_CONTROL:
            chain.wait_for_merge(2)
        post_line(chain, 1, "counts", sku, 0)
        wait_for_settlement(chain, 1)
        post_line(chain, 1, "counts", sku, 30)
    wait_for_settlement(chain, 1)
    balances = [read_balance(chain, sku) for sku in SKUS]
    item = chain.read_hub(f"/v1/items/{SKUS[0]}")
    statuses = [chain.post_sale(2, sku, 30).status for sku in SKUS]
    assert_outcome(
        set(balances) == {26},
        f"balances {balances}, expected 26; after 4 of 30 were sold, sales of 30 more got {statuses}; {item}",
    )


run_scenario(run_correction, store_count=2)
