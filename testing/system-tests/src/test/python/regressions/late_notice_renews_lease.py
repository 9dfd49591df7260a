"""Store 1 loses its quorum for 20 s: its followers are paused, and then its leader is killed and its uplink is cut.
Meanwhile an item is blocked, and store 2 sells the reclaimed stock of another. The followers resume, and read a lease
notice from before the pause.
Expected (P2, H5): store 1, which has heard from no hub for 20 s, answers with the mode `partitioned`.
CONTROL=1 kills the leader just before the pause, so that no notice waits in a socket buffer.
"""

import signal
import time

from harness import IS_CONTROL, assert_outcome, reconnect_store, require_accepted, run_scenario

ATTEMPT_COUNT = 2


def check_mode(chain):
    for attempt in range(ATTEMPT_COUNT):
        blocked_sku, scarce_sku = f"blocked-{attempt}", f"scarce-{attempt}"
        chain.create_item(blocked_sku, 10)
        chain.create_item(scarce_sku, 10, oversell_limit=5)
        leader = chain.find_leader(1)
        followers = [node_id for node_id in chain.list_store_nodes(1) if node_id != leader]
        if IS_CONTROL:
            chain.signal_nodes([leader], signal.SIGKILL)
            time.sleep(0.02)
        chain.signal_nodes(followers, signal.SIGSTOP)
        try:
            if not IS_CONTROL:
                time.sleep(1)
                chain.kill_nodes([leader])
            chain.run_command("cluster cut", "--stores", 1)
            time.sleep(18)
            require_accepted(chain.send_to_hub("PUT", f"/v1/items/{blocked_sku}", {"blocked": True}))
            require_accepted(chain.post_sale(2, scarce_sku, 10))
        finally:
            chain.signal_nodes(followers, signal.SIGCONT)
        responses = [chain.post_sale(1, blocked_sku), chain.post_sale(1, scarce_sku, 5)]
        responses.append(chain.post_operation(1, "accounts", timeout_s=4, account=str(1000 + attempt)))
        results = [(response.status, response.body.get("mode") or response.body["code"]) for response in responses]
        assert_outcome(
            all(mode == "partitioned" for _, mode in results),
            f"the sale of a blocked item, the sale of a sold-out item and a signup got {results}",
        )
        chain.start_nodes([leader])
        reconnect_store(chain, 1)


run_scenario(check_mode, store_count=2)
