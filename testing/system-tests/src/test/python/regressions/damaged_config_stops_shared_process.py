"""hub-1-1 and hub-1-2 share a process. The node.json of hub-1-2 is truncated, and the process is restarted.

Expected: hub-1-1 runs from the second start, because "a fault that repeats stops only that shard" (docs/operations.md).
CONTROL=1 truncates the credentials.json of hub-1-2 instead.
"""

import subprocess

from harness import ESCROW, IS_CONTROL, assert_outcome, run_scenario, wait_until


def run_test(chain):
    chain.run_command("cluster stop", *chain.list_nodes("hub-1-"))
    path = chain.directory / "nodes" / "hub-1-2" / ("credentials.json" if IS_CONTROL else "node.json")
    path.write_bytes(path.read_bytes()[:100])
    log_path = chain.work_directory / "hub-1.log"
    for _ in range(5):
        with log_path.open("w") as log:
            process = subprocess.Popen([ESCROW, "node", "--dir", chain.directory, "hub-1"], stdout=log, stderr=log)
        chain.processes.append(process)
        wait_until(lambda: process.poll() is not None or chain.is_ready("hub-1-1"), 120)
        if is_ready := process.poll() is None and chain.is_ready("hub-1-1"):
            break
    assert_outcome(is_ready, f"hub-1-1 is down after 5 starts: {log_path.read_text()[-300:]}")


run_scenario(run_test, shard_count=2)
