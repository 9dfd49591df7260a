"""A store on a healthy link with a round trip of 800 ms loses its leader, 4 s after the last fault ended.
Expected (P12): the election changes no mode, so no signup gets `blocked_while_partitioned`.
CONTROL=1 uses a round trip of 40 ms.
"""

import itertools
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, assert_outcome, run_scenario

ELECTION_COUNT = 5


def check_elections(chain):
    chain.run_command("cluster shape", "--stores", 1, "--rtt-ms", 40 if IS_CONTROL else 800, "--mbit", 10)
    accounts, refusal_counts = itertools.count(1000), []
    for _ in range(ELECTION_COUNT):
        chain.wait_for_mode(1, "connected")
        time.sleep(4)
        leader = chain.find_leader(1)
        chain.signal_nodes([leader], signal.SIGKILL)
        futures = []
        with ThreadPoolExecutor(30) as executor:
            for _ in range(30):
                futures.append(executor.submit(chain.post_operation, 1, "accounts", account=str(next(accounts))))
                time.sleep(0.1)
        refusal_counts.append(
            sum(future.result().body.get("code") == "blocked_while_partitioned" for future in futures)
        )
        chain.start_nodes([leader])
    assert_outcome(not any(refusal_counts), f"of 30 signups after each election, {refusal_counts} were refused")


run_scenario(check_elections)
