"""An operator repairs a mistyped count by a hub adjustment, and the store then corrects the count within the hour.

The hubs cannot tell a repair from a real loss, so the operator reverses it, which must give the counted stock. In
"milk", two stores' typing errors each get an exact repair. In "tea", the recount finds one unit more than the
operator assumed. With CONTROL=1, there is one typing error and an equal recount.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_balance,
    require_accepted,
    run_scenario,
    wait_for_settlement,
)

SKUS = ("milk", "tea")


def post_repair(chain, sku, quantity):
    body, headers = {"quantity": quantity, "reason": "mistyped count"}, {"Idempotency-Key": f"{sku}{quantity}"}
    require_accepted(chain.send_to_hub("POST", f"/v1/items/{sku}/adjustments", body, headers))


def reverse_repair(chain, sku, quantity):
    body = {"quantity": -quantity, "reason": "the store has corrected its count", "reverses": f"{sku}{quantity}"}
    headers = {"Idempotency-Key": f"reversal-{sku}{quantity}"}
    require_accepted(chain.send_to_hub("POST", f"/v1/items/{sku}/adjustments", body, headers))


def post_counts(chain, store, quantity_by_sku):
    for sku, quantity in quantity_by_sku.items():
        post_line(chain, store, "counts", sku, quantity)
    wait_for_settlement(chain, store)


def run_test(chain):
    for sku in SKUS:
        create_located_item(chain, sku, {1: 21, 2: 51})
        for store in (1, 2):
            post_line(chain, store, "sales", sku, 1)
    post_counts(chain, 1, {"milk": 200, "tea": 200})
    if not IS_CONTROL:
        post_counts(chain, 2, {"milk": 500})
        post_repair(chain, "milk", -450)
    for sku in SKUS:
        post_repair(chain, sku, -180)
    wait_for_settlement(chain, 2)
    tea_stock = 20 if IS_CONTROL else 21
    post_counts(chain, 1, {"milk": 20, "tea": tea_stock})
    post_counts(chain, 2, {"milk": 50})
    if not IS_CONTROL:
        reverse_repair(chain, "milk", -450)
    for sku in SKUS:
        reverse_repair(chain, sku, -180)
    expected = {"milk": 70, "tea": 50 + tea_stock}
    actual = {sku: read_balance(chain, sku) for sku in SKUS}
    statuses = [chain.post_sale(2, sku).status for sku in SKUS]
    assert_outcome(
        actual == expected,
        f"expected balances {expected}, got {actual}; sale statuses {statuses}",
    )


run_scenario(run_test, store_count=2)
