"""The hubs are restored, and a store is retired at once. No sale of either store may be lost.
"""

from harness import assert_outcome, create_located_item, require_accepted, run_scenario, wait_for_settlement


def run_test(chain):
    create_located_item(chain, "tea", {1: 100, 2: 10})
    require_accepted(chain.send_to_store(1, "POST", "/v1/gift-cards", {"till": "g", "sequence": 1, "amount": 100}))
    receipts = {store: chain.record_sales(store, "tea", 1) for store in (1, 2)}
    wait_for_settlement(chain, 1)
    chain.restore_hubs()
    chain.run_command("store retire", "--store", 1)
    for store, store_receipts in receipts.items():
        chain.assert_recorded_once(store, store_receipts)
    audit = chain.run_command("audit", check=False)
    assert_outcome(audit.returncode == 0, audit.stdout + audit.stderr)


run_scenario(run_test, store_count=2)
