"""The operator's records are from before another shard's move. The command must refuse before the source retires."""

import shutil

from harness import assert_outcome, require_precondition, run_scenario, wait_until


def move_from_old_directory(chain):
    file_names = ("deployment.json", "secrets.json")
    for name in file_names:
        shutil.copy(chain.directory / name, chain.work_directory)
    chain.run_command("shard move", "--shard", 2, "--hub", 1, "--to", "127.0.0.2")
    for name in file_names:
        shutil.copy(chain.work_directory / name, chain.directory)
    (chain.directory / "moves.json").unlink()

    move = chain.run_command("shard move", "--shard", 1, "--hub", 3, "--to", "127.0.0.3", check=False)

    require_precondition("old copy" in move.stderr, f"the move was not refused: {move.stderr}")
    assert_outcome(wait_until(lambda: chain.is_ready("hub-3-1"), 10), "hub-3-1 has left its shard in a refused move")
    cancellation = chain.run_command("shard move", "--shard", 1, "--hub", 3, "--cancel", check=False)
    assert_outcome(cancellation.returncode == 0, f"--cancel failed: {cancellation.stderr}")


run_scenario(move_from_old_directory, shard_count=2)
