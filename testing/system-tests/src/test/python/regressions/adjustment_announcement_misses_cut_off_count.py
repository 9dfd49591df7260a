"""The one-hour rule must use the order of a count and an adjustment, also if the store counted in a cut.

"first": cut-off store 1 makes its first count (10), the hubs then add 20 that arrive there, and after the heal it
counts 30. The store has heard of the adjustment, so that is a new count. Expected balance: 30.
"mistyped": the hubs add 20 that lie at store 2, cut-off store 1 then mistypes 35 for its 12, and after the heal
it counts 12. No adjustment has followed the count, so that is a correction. Expected balance: 32.
Promise: docs/rules.md#counts, `corrects` absent. CONTROL=1 omits the cut.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    import_product,
    post_line,
    read_balance,
    reconnect_store,
    run_scenario,
    wait_for_settlement,
)


def check_recounts(chain):
    import_product(chain, "first")
    create_located_item(chain, "mistyped", {1: 12})
    post_line(chain, 1, "deliveries", "first", 10)
    wait_for_settlement(chain, 1)
    if not IS_CONTROL:
        chain.cut_store(1)
    chain.add_stock("mistyped", 20)
    post_line(chain, 1, "counts", "first", 10)
    chain.wait_for_merge(1 if IS_CONTROL else 2)
    chain.add_stock("first", 20)
    post_line(chain, 1, "counts", "mistyped", 35, corrects=None)
    reconnect_store(chain, 1)
    for sku, quantity in (("first", 30), ("mistyped", 12)):
        print(post_line(chain, 1, "counts", sku, quantity)["lines"])
    wait_for_settlement(chain, 1)
    expected = {"first": 30, "mistyped": 32}
    actual = {sku: read_balance(chain, sku) for sku in expected}
    assert_outcome(actual == expected, f"the balances are {actual}, expected {expected}")


run_scenario(check_recounts, store_count=2)
