"""A new store 2 receives goods and issues a gift card, which store 1 spends. It is cut off while the hubs are
restored.

Nothing was oversold, so there must be no compensation.
"""
import sys
import time

from harness import assert_outcome, require_accepted, run_scenario


def run_test(chain):
    require_accepted(chain.send_to_hub("PUT", "/v1/items/tea", {"name": "tea"}))
    chain.run_command("store add")
    chain.refresh_nodes()
    require_accepted(chain.post_operation(2, "deliveries", lines=[{"sku": "tea", "quantity": 100}]))
    code = chain.issue_gift_card(2, 500)
    chain.wait_for_merge(2)
    require_accepted(chain.post_sale(1, "tea", 30, gift_card={"code": code, "amount": 200}))
    chain.wait_for_merge(1)
    chain.cut_store(2)
    chain.restore_hubs()
    chain.wait_for_resets(1)
    time.sleep(4)
    chain.heal_store(2)
    chain.wait_for_resets(2)
    time.sleep(2)
    compensations = [(row["action"], row["quantity"]) for row in chain.read_hub_list("/v1/compensations")]
    print(chain.read_hub("/v1/items/tea"), chain.read_hub_list("/v1/balances"), file=sys.stderr)
    audit = chain.run_command("audit", check=False)
    print(audit.stdout, file=sys.stderr)
    assert_outcome(
        not compensations, f"covered sales were compensated: {compensations}; audit exit code {audit.returncode}"
    )


run_scenario(run_test)
