"""A discard of a pending sku times out at a paused follower, and its client repeats it at the leader.
After the 200, the store accepts another delivery of that sku. The follower then resumes, and reads the first request.
Expected: the later line stays pending.
CONTROL=1 omits the first request.
"""

import signal
import time

from harness import IS_CONTROL, assert_outcome, require_accepted, require_precondition, run_scenario

PATH = "/v1/pending-deliveries"


def check_later_line(chain):
    chain.create_item("A", 10)
    chain.cut_store(1)
    require_accepted(chain.post_operation(1, "deliveries", lines=[{"sku": "B", "quantity": 240}]))
    leader = chain.find_leader(1)
    follower = next(node for node in chain.list_store_nodes(1) if node != leader)
    chain.signal_nodes([follower], signal.SIGSTOP)
    if not IS_CONTROL:
        response = chain.send_request(follower, "DELETE", f"{PATH}/B")
        require_precondition(response.status == 0, f"the paused follower answered {response}")
    require_accepted(chain.send_with_retry([leader], "DELETE", f"{PATH}/B"))
    delivery = {"till": "2", "sequence": 1, "lines": [{"sku": "B", "quantity": 24}]}
    require_accepted(chain.send_with_retry([leader], "POST", "/v1/deliveries", delivery))

    chain.signal_nodes([follower], signal.SIGCONT)
    time.sleep(3)

    quantities = [line["quantity"] for line in require_accepted(chain.send_to_store(1, "GET", PATH))["pending_lines"]]
    assert_outcome(quantities == [24], f"the pending quantities are {quantities}, expected [24]")


run_scenario(check_later_line)
