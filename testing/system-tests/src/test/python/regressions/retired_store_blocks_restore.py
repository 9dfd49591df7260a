"""A store is retired through the API, so it stays in the deployment, and its nodes run. The hubs are then restored.

The other store's sales must be merged.
"""

from harness import (
    assert_outcome,
    create_located_item,
    require_accepted,
    require_precondition,
    run_scenario,
    wait_until,
)


def run_test(chain):
    create_located_item(chain, "tea", {1: 100, 2: 10})
    chain.record_sales(1, "tea", 1)
    require_accepted(chain.send_to_hub("POST", "/v1/stores/1/retire", {}))
    require_precondition(wait_until(lambda: chain.read_hub("/v1/stores/1")["is_retired"]), "store 1 is not retired")
    receipts = chain.record_sales(2, "tea", 1)
    chain.restore_hubs()
    chain.wait_for_resets(2)
    chain.assert_recorded_once(2, receipts)
    audit = chain.run_command("audit", check=False)
    assert_outcome(audit.returncode == 0, audit.stdout + audit.stderr)


run_scenario(run_test, store_count=2)
