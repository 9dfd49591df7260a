"""A void must restore the default oversell_limit, and a reversal must restore the permission to find goods.

CONTROL=1 omits the mistakes and their voids and reversal.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    require_accepted,
    run_scenario,
    void_sale,
    wait_for_settlement,
)


def post_adjustment(chain, sku, key, quantity, **fields):
    body = {"quantity": quantity, "reason": "test", **fields}
    require_accepted(chain.send_to_hub("POST", f"/v1/items/{sku}/adjustments", body, {"Idempotency-Key": key}))


def check_undo(chain):
    skus = ("oil", "rice")
    for sku in skus:
        create_located_item(chain, sku, {1: 300})
        wait_for_settlement(chain, 1)
        post_line(chain, 1, "sales", sku, 200)
    require_accepted(chain.send_to_hub("PUT", "/v1/items/tea", {"name": "tea"}))
    wait_for_settlement(chain, 1)
    if not IS_CONTROL:
        mistakes = [post_line(chain, 1, "deliveries", "oil", 2400), post_line(chain, 1, "write-offs", "rice", 90)]
        wait_for_settlement(chain, 1)
        for receipt in mistakes:
            void_sale(chain, receipt)
        post_adjustment(chain, "tea", "mistake", 50)
        post_adjustment(chain, "tea", "reversal", -50, reverses="mistake")
    post_line(chain, 1, "counts", "tea", 5)
    wait_for_settlement(chain, 1)
    actual = [chain.read_hub(f"/v1/items/{sku}")["oversell_limit"] for sku in skus]
    actual.append(chain.post_sale(1, "tea", 7, goods_in_hand=True).status)
    assert_outcome(
        actual == [100, 100, 201], f"the limits and the sale's status are {actual}, expected [100, 100, 201]"
    )


run_scenario(check_undo)
