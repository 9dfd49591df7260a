"""A peer is lost during the last pass. The move must stay cancellable, which restores the quorum."""

import signal

from harness import assert_outcome, require_precondition, run_scenario
from move_support import (
    LOST_NODE,
    MOVE_OPTIONS,
    assert_shard_serves,
    has_source_retired,
    is_committed,
    start_paused_move,
)


def lose_peer_before_commit(chain):
    chain.create_item("milk", 100)
    command = start_paused_move(chain, has_source_retired)
    chain.destroy_nodes([LOST_NODE])
    require_precondition(not is_committed(chain), "the move was committed before the pause")
    command.send_signal(signal.SIGCONT)
    command.communicate()

    cancellation = chain.run_command("shard move", *MOVE_OPTIONS, "--cancel", check=False)

    assert_outcome(cancellation.returncode == 0, f"--cancel failed: {cancellation.stderr}")
    assert_shard_serves(chain, "milk")


run_scenario(lose_peer_before_commit)
