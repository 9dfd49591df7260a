"""A peer is lost after a move's commit, and is replaced. The shard has two whole copies, so it must serve again.

With CONTROL=1 the peer is lost after the move has finished.
"""

import signal

from harness import IS_CONTROL, run_scenario
from move_support import LOST_NODE, TARGET_OPTIONS, assert_shard_serves, is_committed, start_paused_move


def lose_peer_after_commit(chain):
    chain.create_item("milk", 100)
    command = start_paused_move(chain, is_committed)
    if IS_CONTROL:
        command.send_signal(signal.SIGCONT)
        command.communicate()
    chain.destroy_nodes([LOST_NODE])
    command.kill()
    command.wait()

    chain.run_command("cluster start", LOST_NODE)
    chain.run_command("shard move", *TARGET_OPTIONS, check=False)

    chain.refresh_nodes()
    assert_shard_serves(chain, "milk")


run_scenario(lose_peer_after_commit)
