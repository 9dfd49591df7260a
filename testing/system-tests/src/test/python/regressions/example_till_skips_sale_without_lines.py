"""examples/till.py is given a gift-card payment and no line, as for a service or a deposit, which is not stock.
Promise: C4 and Q4 (lines may be empty if the operation moves points or a card balance).
Expected: the card is debited, or the exit code is not 0.
CONTROL=1 adds a line.
"""

import os
import subprocess
import sys
from pathlib import Path

from harness import IS_CONTROL, assert_outcome, require_accepted, run_scenario

TILL_PATH = Path(__file__).resolve().parents[6] / "examples/till.py"


def run_test(chain):
    chain.create_item("tea", 10)
    code = chain.issue_gift_card(1, 100)
    require_accepted(chain.post_operation(1, "sales", lines=[], gift_card={"code": code, "amount": 10}))
    urls = ",".join(chain.nodes[node_id]["url"] for node_id in chain.list_store_nodes(1))
    command = [sys.executable, TILL_PATH, "--nodes", urls, "--till", "7", "--journal", chain.work_directory / "till.db"]
    command += ["--gift-card", f"{code}=40", *(["tea=1"] if IS_CONTROL else [])]
    environment = {**os.environ, "ESCROW_TOKEN": chain.till_tokens["1"]}
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=60)
    chain.wait_for_merge(1)
    balance = chain.read_hub_list("/v1/balances")[0]["balance"]
    assert_outcome(
        balance == (50 if result.returncode == 0 else 90),
        f"till.py exited with {result.returncode} and the output {result.stdout + result.stderr!r} for a payment of "
        f"40 from a card of 90, whose balance is now {balance}",
    )


run_scenario(run_test)
