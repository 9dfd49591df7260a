"""One connected store sells an item's last 10 units, and another then sells 3 with goods_in_hand, which the hubs keep
as found, and receives 20. The hubs are restored. Two items swap the stores' roles.

Expected: both balances are 20, and there is no compensation. CONTROL=1 omits the restore.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    import_product,
    post_line,
    read_balance,
    require_precondition,
    run_scenario,
    sell_goods_in_hand,
    wait_for_settlement,
)

STORES_BY_SKU = {"tea": (1, 2), "milk": (2, 1)}


def read_state(chain):
    for store in (1, 2):
        wait_for_settlement(chain, store)
    compensations = chain.read_hub_list("/v1/compensations")
    return {
        "balances": {sku: read_balance(chain, sku) for sku in STORES_BY_SKU},
        "compensations": [(entry["sku"], entry["store"], entry["quantity"]) for entry in compensations],
    }


def run_test(chain):
    for sku in STORES_BY_SKU:
        import_product(chain, sku, 10)
    for sku, (selling_store, finding_store) in STORES_BY_SKU.items():
        post_line(chain, selling_store, "sales", sku, 10)
        wait_for_settlement(chain, selling_store)
        sell_goods_in_hand(chain, finding_store, sku, 3, 3)
        wait_for_settlement(chain, finding_store)
        post_line(chain, finding_store, "deliveries", sku, 20)
    expected = {"balances": {"tea": 20, "milk": 20}, "compensations": []}
    initial = read_state(chain)
    require_precondition(initial == expected, f"before the restore: {initial}")

    if not IS_CONTROL:
        chain.restore_hubs()
    chain.wait_for_resets()
    actual = read_state(chain)
    audit = chain.run_command("audit", check=False)
    assert_outcome(actual == expected, f"expected {expected}, got {actual}; the audit exits {audit.returncode}")


run_scenario(run_test, store_count=2)
