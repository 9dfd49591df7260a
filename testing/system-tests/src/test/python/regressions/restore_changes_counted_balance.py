"""A restore must give the balances from before the loss.

For each item, one store receives 100, and the other sells 30 with a record of 10, and then counts its empty shelf.
CONTROL=1 leaves the counts out.
"""
import os
import sys
import time

from harness import assert_outcome, require_accepted, run_scenario

STORES_BY_SKU = {"milk": (1, 2), "tea": (2, 1)}


def post_line(chain, store, endpoint, sku, quantity):
    require_accepted(chain.post_operation(store, endpoint, lines=[{"sku": sku, "quantity": quantity}]))


def read_state(chain):
    items = {sku: chain.read_hub(f"/v1/items/{sku}") for sku in STORES_BY_SKU}
    state = {sku: {field: item[field] for field in ("on_hand", "debt", "unlocated")} for sku, item in items.items()}
    return {**state, "compensation_count": len(chain.read_hub_list("/v1/compensations"))}


def run_test(chain):
    for sku, (selling_store, _) in STORES_BY_SKU.items():
        require_accepted(chain.send_to_hub("PUT", f"/v1/items/{sku}", {"name": sku}))
        post_line(chain, selling_store, "deliveries", sku, 10)
    for sku, (selling_store, receiving_store) in STORES_BY_SKU.items():
        post_line(chain, receiving_store, "deliveries", sku, 100)
        chain.wait_for_merge(receiving_store)
        post_line(chain, selling_store, "sales", sku, 30)
        if os.environ.get("CONTROL") != "1":
            post_line(chain, selling_store, "counts", sku, 0)
        chain.wait_for_merge(selling_store)
    time.sleep(2)
    expected = read_state(chain)
    chain.restore_hubs()
    chain.wait_for_resets()
    time.sleep(4)
    actual = read_state(chain)
    audit_exit_code = chain.run_command("audit", check=False).returncode
    for sku, (_, receiving_store) in STORES_BY_SKU.items():
        post_line(chain, receiving_store, "counts", sku, 100)
        chain.wait_for_merge(receiving_store)
        print(sku, "sale of the 100 recounted units:", chain.post_sale(receiving_store, sku, 100).body, file=sys.stderr)
    assert_outcome(actual == expected, f"expected {expected}, got {actual}; audit exit code {audit_exit_code}")


run_scenario(run_test, store_count=2)
