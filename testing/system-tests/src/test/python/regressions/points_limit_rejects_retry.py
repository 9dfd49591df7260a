"""Release 0.3.0 accepts a sale that earns 2,000,000 points, and a return that restores as many. The chain is upgraded,
which limits a token to 1,000,000, and the till repeats both requests.

Expected: each gets its first outcome, and only a new request gets 400.
RELEASE_3_ESCROW must name the launcher of release 0.3.0.
"""

import os

import harness
from harness import assert_outcome, require_accepted, run_scenario

harness.ESCROW = os.environ["RELEASE_3_ESCROW"]
POINTS = 2_000_000


def run_test(chain):
    chain.import_accounts(["1001"], 0, 1)
    common_fields = {"till": "1", "lines": [], "account": "1001"}
    original = {"store": 1, "till": "1", "sequence": 102}
    requests = [
        ("/v1/sales", {**common_fields, "sequence": 101, "earn_points": POINTS}),
        ("/v1/sales", {**common_fields, "sequence": 102, "redeem_points": POINTS}),
        ("/v1/returns", {**common_fields, "sequence": 103, "restore_points": POINTS, "original": original}),
    ]
    positions = []
    for path, body in requests:
        positions.append(require_accepted(chain.send_to_store(1, "POST", path, body))["position"])
        chain.wait_for_merge(1)

    chain.upgrade_cluster()
    chain.wait_for_mode(1, "connected")

    for (path, body), position in zip(requests, positions):
        retry = chain.send_to_store(1, "POST", path, body)
        assert_outcome(retry.status == 201 and retry.body["position"] == position, f"the retry of {body} got {retry}")
    new_sale = chain.send_to_store(1, "POST", "/v1/sales", {**requests[0][1], "sequence": 104})
    assert_outcome(new_sale.status == 400, f"a new sale above max_points got {new_sale}")


run_scenario(run_test)
