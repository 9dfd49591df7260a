"""Store 2 opens after the backup, and is cut off during the restore, so the resync leaves it out with --stores.

docs/operations.md: the other stores' overruns stay open claims until every store is resynced.
Nothing was oversold, so
there must be no compensation. CONTROL=1 opens store 2 before the backup.
"""
import os
import sys
import time

from harness import assert_outcome, require_accepted, run_scenario

IS_CONTROL = os.environ.get("CONTROL") == "1"


def run_test(chain):
    require_accepted(chain.send_to_hub("PUT", "/v1/items/tea", {"name": "tea"}))
    if not IS_CONTROL:
        chain.back_up_hubs()
    chain.run_command("store add")
    chain.refresh_nodes()
    if IS_CONTROL:
        chain.back_up_hubs()
    require_accepted(chain.post_operation(2, "deliveries", lines=[{"sku": "tea", "quantity": 100}]))
    code = chain.issue_gift_card(2, 500)
    chain.wait_for_merge(2)
    require_accepted(chain.post_sale(1, "tea", 30, gift_card={"code": code, "amount": 200}))
    chain.wait_for_merge(1)
    chain.cut_store(2)
    chain.restore_hubs()
    chain.resync_stores("--catalog-only", "--stores", 1)
    chain.resync_stores("--stores", 1)
    time.sleep(4)
    chain.heal_store(2)
    chain.resync_stores("--stores", 2)
    time.sleep(2)
    compensations = [(row["action"], row["quantity"]) for row in chain.read_hub_list("/v1/compensations")]
    print(chain.read_hub("/v1/items/tea"), chain.read_hub_list("/v1/balances"), file=sys.stderr)
    audit = chain.run_command("audit", check=False)
    print(audit.stdout, file=sys.stderr)
    assert_outcome(
        not compensations, f"covered sales were compensated: {compensations}; audit exit code {audit.returncode}"
    )


run_scenario(run_test)
