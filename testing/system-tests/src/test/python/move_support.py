"""A move of hub-1-1 in a local cluster, during which the host of hub-3-1 is lost."""

import json
import signal

from harness import assert_outcome, require_precondition, wait_until

MOVE_OPTIONS = ("--shard", 1, "--hub", 1)
TARGET_OPTIONS = (*MOVE_OPTIONS, "--to", "127.0.0.2", "--timeout-s", 20)
LOST_NODE = "hub-3-1"


def has_source_retired(chain):
    return any(chain.get_data_directory("hub-1-1").glob("move-*-RETIRED"))


def is_committed(chain):
    plan_file = chain.directory / "moves" / "hub-1-1.json"
    return plan_file.exists() and json.loads(plan_file.read_text())["state"].upper().startswith("COMMIT")


def start_paused_move(chain, predicate):
    """Return the process of the command, which is paused as soon as predicate(chain) is true."""
    command = chain.start_command("shard move", *TARGET_OPTIONS)
    require_precondition(wait_until(lambda: predicate(chain), 120, 0.002), f"{predicate.__name__} stays false")
    command.send_signal(signal.SIGSTOP)
    return command


def assert_shard_serves(chain, sku):
    response = chain.send_with_retry(chain.list_nodes("hub-"), "GET", f"/v1/items/{sku}", timeout_s=30)
    assert_outcome(response.is_accepted, f"shard 1 has lost one disk, and answers {response.status} {response.body}")
