"""Units that a mistake had added, and that a cut-off store sold, must be compensated when the mistake is undone.

Store 1 has no goods, but books a delivery of 60 ("voided") or counts 60 ("corrected"). Cut-off store 2 sells 4 of them,
and
reconnects. Store 1 counts 0, which shows the mistake, and then voids the delivery or corrects the first count.
Promise: P5, and docs/stock.md (debt: "units ... that a mistyped count or delivery had added"; a correction restores
"any debt, whatever has happened since").
Expected: a debt of 4 with 4 compensated units, as with CONTROL=1, which undoes the mistake before the count of 0.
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
    void_sale,
    wait_for_settlement,
    wait_until,
)

SKUS = ("voided", "corrected")


def count_empty_shelves(chain):
    for sku in SKUS:
        post_line(chain, 1, "counts", sku, 0, corrects=None)
    wait_for_settlement(chain, 1)


def check_debts(chain):
    for sku in SKUS:
        create_located_item(chain, sku, {1: 0, 2: 0})
    delivery = post_line(chain, 1, "deliveries", "voided", 60)
    count = post_line(chain, 1, "counts", "corrected", 60, corrects=None)
    has_margins = wait_until(lambda: all(read_store_item(chain, 2, sku)["slice_if_cut"] >= 4 for sku in SKUS))
    require_precondition(has_margins, "store 2 has no margin of 4")
    chain.cut_store(2)
    for sku in SKUS:
        post_line(chain, 2, "sales", sku, 4)
    reconnect_store(chain, 2)
    if not IS_CONTROL:
        count_empty_shelves(chain)
    void_sale(chain, delivery)
    post_line(chain, 1, "counts", "corrected", 0, corrects={"till": count["till"], "sequence": count["sequence"]})
    wait_for_settlement(chain, 1)
    if IS_CONTROL:
        count_empty_shelves(chain)
    items = {sku: chain.read_hub(f"/v1/items/{sku}") for sku in SKUS}
    actual = {sku: (item["debt"], item["shortfall"], item["compensated"]) for sku, item in items.items()}
    assert_outcome(
        set(actual.values()) == {(4, 0, 4)}, f"debt, shortfall and compensated are {actual}, expected (4, 0, 4) each"
    )


run_scenario(check_debts, store_count=2)
