"""After a mistake is undone, a count of 0 must repay no backorder and hide no overrun.

CONTROL=1 omits the mistakes: the counts are 0 at once, and there is no delivery or adjustment.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_store_item,
    reconnect_store,
    require_accepted,
    require_precondition,
    run_scenario,
    void_sale,
    wait_for_settlement,
    wait_until,
)

SKUS = ("corrected", "voided", "reversed")


def post_adjustment(chain, key, quantity, **fields):
    body = {"quantity": quantity, "reason": "test", **fields}
    require_accepted(chain.send_to_hub("POST", "/v1/items/reversed/adjustments", body, {"Idempotency-Key": key}))


def check_debts(chain):
    for sku in SKUS:
        create_located_item(chain, sku, {1: 12, 2: 0})
    has_margins = wait_until(lambda: all(read_store_item(chain, 2, sku)["slice_if_cut"] >= 3 for sku in SKUS))
    require_precondition(has_margins, "store 2 has no margin of 3")
    for store, quantity in ((2, 3), (1, 12)):
        chain.cut_store(store)
        for sku in SKUS:
            post_line(chain, store, "sales", sku, quantity)
    count = post_line(chain, 2, "counts", "corrected", 0 if IS_CONTROL else 5)
    for store in (1, 2):
        reconnect_store(chain, store)

    if not IS_CONTROL:
        post_line(chain, 2, "counts", "corrected", 0, corrects={"till": count["till"], "sequence": count["sequence"]})
        delivery = post_line(chain, 2, "deliveries", "voided", 50)
        post_adjustment(chain, "mistake", 20)
        wait_for_settlement(chain, 2)
    for sku in ("voided", "reversed"):
        post_line(chain, 2, "counts", sku, 0, corrects=None)
    wait_for_settlement(chain, 2)
    if not IS_CONTROL:
        void_sale(chain, delivery)
        post_adjustment(chain, "reversal", -20, reverses="mistake")
        wait_for_settlement(chain, 2)

    compensations = chain.read_hub_list("/v1/compensations")
    actual = {
        sku: (
            chain.read_hub(f"/v1/items/{sku}")["debt"],
            sum(entry["quantity"] for entry in compensations if entry["sku"] == sku),
        )
        for sku in SKUS
    }
    assert_outcome(set(actual.values()) == {(3, 3)}, f"debt and compensated units are {actual}, expected (3, 3) each")


run_scenario(check_debts, store_count=2)
