"""Undoing a mistake must give the balance of the history without it.

Store 1 has 12 units. Store 2 sells 4 units in a cut, which the chain covers, and has a record of -4. Both stores then
count 0.
"corrected": store 2 counts first. Store 1 mistypes 40, and corrects that to 0.
"voided": store 1 counts first. Store 2 books a delivery of 12 by mistake, counts, and voids the delivery.
Promise: docs/stock.md (a correction "restores the balance, ... and any debt, whatever has happened since"), and
docs/rules.md (a void acts "as if it had never been booked").
Expected: a balance of 0 and no compensation, as with CONTROL=1, which omits the mistakes.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_balance,
    read_store_item,
    reconnect_store,
    require_precondition,
    run_scenario,
    void_sale,
    wait_for_settlement,
    wait_until,
)

SKUS = ("corrected", "voided")


def post_and_settle(chain, store, endpoint, sku, quantity, **fields):
    receipt = post_line(chain, store, endpoint, sku, quantity, **fields)
    wait_for_settlement(chain, store)
    return receipt


def check_balances(chain):
    for sku in SKUS:
        create_located_item(chain, sku, {1: 12, 2: 0})
    has_margins = wait_until(lambda: all(read_store_item(chain, 2, sku)["slice_if_cut"] >= 4 for sku in SKUS))
    require_precondition(has_margins, "store 2 has no margin of 4")
    chain.cut_store(2)
    for sku in SKUS:
        post_line(chain, 2, "sales", sku, 4)
    reconnect_store(chain, 2)

    post_and_settle(chain, 2, "counts", "corrected", 0, corrects=None)
    count = post_and_settle(chain, 1, "counts", "corrected", 0 if IS_CONTROL else 40, corrects=None)
    if not IS_CONTROL:
        post_and_settle(chain, 1, "counts", "corrected", 0, corrects={"till": "1", "sequence": count["sequence"]})

    post_and_settle(chain, 1, "counts", "voided", 0, corrects=None)
    delivery = None if IS_CONTROL else post_and_settle(chain, 2, "deliveries", "voided", 12)
    post_and_settle(chain, 2, "counts", "voided", 0, corrects=None)
    if delivery:
        void_sale(chain, delivery)
        wait_for_settlement(chain, 2)

    compensations = chain.read_hub_list("/v1/compensations")
    for sku in SKUS:
        print(chain.read_hub(f"/v1/items/{sku}"))
    actual = {
        sku: (read_balance(chain, sku), sum(entry["quantity"] for entry in compensations if entry["sku"] == sku))
        for sku in SKUS
    }
    assert_outcome(
        set(actual.values()) == {(0, 0)}, f"balance and compensated units are {actual}, expected (0, 0) each"
    )


run_scenario(check_balances, store_count=2)
