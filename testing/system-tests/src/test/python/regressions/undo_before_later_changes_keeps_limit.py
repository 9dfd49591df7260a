"""An undo must restore the default oversell_limit although deliveries, sales and counts have followed the mistake.

Each item has had a peak of 300 units, and has 100 at the mistake. CONTROL=1 omits the mistakes and their undos.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    reconnect_store,
    run_scenario,
    void_sale,
    wait_for_settlement,
)

LATER_OPERATIONS = {
    "oil": [("sales", 40), ("deliveries", 330), ("sales", 90)],
    "rice": [("sales", 10), ("counts", 90)],
    "tea": [("deliveries", 20), ("sales", 30)],
}
EXPECTED_LIMITS = {"oil": 130, "rice": 100, "tea": 100, "salt": 100}


def post_merged_line(chain, path, sku, quantity):
    receipt = post_line(chain, 1, path, sku, quantity)
    wait_for_settlement(chain, 1)
    return receipt


def check_limits(chain):
    for sku in EXPECTED_LIMITS:
        create_located_item(chain, sku, {1: 300})
        wait_for_settlement(chain, 1)
        post_merged_line(chain, "sales", sku, 200)
    mistakes = []
    if not IS_CONTROL:
        mistakes = [post_merged_line(chain, "deliveries", sku, 2400) for sku in ("oil", "rice")]
        mistakes.append(post_merged_line(chain, "write-offs", "tea", 60))
    post_merged_line(chain, "counts", "salt", 100 if IS_CONTROL else 1000)
    for sku, operations in LATER_OPERATIONS.items():
        for path, quantity in operations:
            post_merged_line(chain, path, sku, quantity)
    chain.cut_store(1)
    for receipt in mistakes:
        void_sale(chain, receipt)
    post_line(chain, 1, "counts", "salt", 100)
    reconnect_store(chain, 1)
    limits = {sku: chain.read_hub(f"/v1/items/{sku}")["oversell_limit"] for sku in EXPECTED_LIMITS}
    assert_outcome(limits == EXPECTED_LIMITS, f"the limits are {limits}, expected {EXPECTED_LIMITS}")


run_scenario(check_limits)
