"""The hubs are restored, and a store is retired before its resync.

The command must leave the store open, so that the chain can be resynced and the store then retired.
CONTROL=1 omits the early retirement.
"""

from harness import IS_CONTROL, assert_outcome, create_located_item, require_accepted, run_scenario, wait_for_settlement


def run_test(chain):
    create_located_item(chain, "tea", {1: 100, 2: 10})
    chain.back_up_hubs()
    # The hubs' decision is a directive, which the restored hubs lack.
    require_accepted(chain.send_to_store(1, "POST", "/v1/gift-cards", {"till": "g", "sequence": 1, "amount": 100}))
    receipts = {store: chain.record_sales(store, "tea", 1) for store in (1, 2)}
    wait_for_settlement(chain, 1)
    chain.restore_hubs()
    if not IS_CONTROL:
        retirement = chain.run_command("store retire", "--store", 1, "--timeout-s", 5, check=False)
        assert_outcome(retirement.returncode == 1, f"the early retirement exits {retirement.returncode}")
    for options in (["--catalog-only"], []):
        resync = chain.resync_stores(*options, check=False)
        assert_outcome(resync.returncode == 0, f"the resync failed: {resync.stderr}")
    chain.run_command("store retire", "--store", 1)
    for store, store_receipts in receipts.items():
        chain.assert_recorded_once(store, store_receipts)
    audit = chain.run_command("audit", check=False)
    assert_outcome(audit.returncode == 0, audit.stdout + audit.stderr)


run_scenario(run_test, store_count=2)
