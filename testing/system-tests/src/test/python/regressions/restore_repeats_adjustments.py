"""Head office adds stock and points, which store 1 sells, counts and redeems. The hubs are restored, and those changes
are needlessly repeated.

Expected: the balances are the same as before the restore.
"""

from harness import assert_outcome, require_accepted, run_scenario

SKUS = ("SOLD", "COUNTED")


def apply_hub_changes(chain):
    for sku in SKUS:
        chain.add_stock(sku, 100)
    chain.run_command("import accounts", chain.write_csv("account,points,home_store", [("1001", 1000, 1)]))


def check_repeated_changes(chain):
    chain.run_command(
        "import products", chain.write_csv("sku,name,unit,stock", [(sku, sku, "each", 0) for sku in SKUS])
    )
    apply_hub_changes(chain)
    require_accepted(chain.post_sale(1, "SOLD", 30, account="1001", redeem_points=400))
    require_accepted(chain.post_operation(1, "counts", lines=[{"sku": "COUNTED", "quantity": 100}]))
    chain.wait_for_merge(1)

    chain.restore_hubs()
    chain.wait_for_resets()
    apply_hub_changes(chain)
    chain.wait_for_merge(1)

    items = [chain.read_hub(f"/v1/items/{sku}") for sku in SKUS]
    balances = [item["on_hand"] - item["debt"] for item in items] + [chain.read_hub("/v1/accounts/1001")["balance"]]
    compensations = [
        (entry["action"], entry["quantity"]) for entry in chain.read_hub("/v1/compensations")["compensations"]
    ]
    assert_outcome(
        balances == [70, 100, 600] and not compensations,
        f"the balances are {balances} and the compensations {compensations}, expected [70, 100, 600] and none",
    )


run_scenario(check_repeated_changes)
