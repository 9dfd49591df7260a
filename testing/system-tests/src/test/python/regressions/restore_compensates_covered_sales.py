"""While the repository is down, head office adds 100 units and imports an account with 500 points. Both get 503, and a
till tries to spend them. The hubs are restored. Head office repeats both requests 5 s after the store has reconnected.

Expected: no compensation, because no store was cut off (P2), and each request counts once. CONTROL=1 only restarts the
hubs.
"""

import time

from harness import IS_CONTROL, assert_outcome, read_balance, require_accepted, require_precondition, run_scenario

WRITES = [
    ("/v1/items/tea/adjustments", {"quantity": 100, "reason": "delivery", "allocation": "even"}),
    ("/v1/imports/accounts", {"rows": [{"account": "42", "points": 500, "home_store": 1}]}),
]
HEADERS = {"Idempotency-Key": "document-1"}


def run_test(chain):
    require_accepted(chain.send_to_hub("PUT", "/v1/items/tea", {"name": "tea"}))
    repository, unmounted_path = chain.directory / "backup", chain.directory / "unmounted"
    repository.rename(unmounted_path)
    statuses = [chain.send_request("hub-1-1", "POST", path, body, HEADERS).status for path, body in WRITES]
    require_precondition(statuses == [503, 503], f"expected 503 twice, got {statuses}")
    sold = 60 if chain.post_sale(1, "tea", 60, account="42", redeem_points=400).is_accepted else 0
    time.sleep(2)
    chain.kill_nodes(chain.list_nodes("hub-"))
    unmounted_path.rename(repository)
    if IS_CONTROL:
        chain.start_nodes(chain.list_nodes("hub-"))
    else:
        chain.run_command("cluster restore")
        chain.refresh_nodes()
    chain.wait_for_resets()
    time.sleep(5)
    for path, body in WRITES:
        require_accepted(chain.send_to_hub("POST", path, body, HEADERS))
    balance = read_balance(chain, "tea")
    assert_outcome(balance == 100 - sold, f"the balance is {balance} after {sold} of 100 units were sold")
    compensations = [(row["action"], row["quantity"]) for row in chain.read_hub_list("/v1/compensations")]
    assert_outcome(not compensations, f"covered sales were compensated: {compensations}")


run_scenario(run_test)
