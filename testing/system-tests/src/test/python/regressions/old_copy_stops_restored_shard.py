"""A hub node is replaced with a copy of its directory from before a restore. The other two must keep serving.

With CONTROL=1 it is replaced with an empty directory.
"""

import shutil

from harness import IS_CONTROL, assert_outcome, run_scenario, wait_until


def start_old_copy_after_restore(chain):
    for index in range(200):
        chain.create_item(f"item-{index}", 1)
    chain.refresh_nodes()
    node_ids = chain.list_nodes("hub-")
    # Only a leader has witnessed the record numbers of both peers.
    old_leader = next(node_id for node_id in node_ids if chain.nodes[node_id]["is_leader"])
    chain.take_vm_snapshot([old_leader])
    chain.restore_hubs()
    chain.wait_for_resets()

    chain.destroy_nodes([old_leader])
    if not IS_CONTROL:
        shutil.copytree(chain.work_directory / "vm-snapshot" / old_leader, chain.get_data_directory(old_leader))
    chain.start_nodes([old_leader])

    wait_until(lambda: all(map(chain.is_ready, node_ids)))
    unready_nodes = [node_id for node_id in node_ids if not chain.is_ready(node_id)]
    assert_outcome(not unready_nodes, f"{unready_nodes} are not ready 60 s after the replacement of {old_leader}")


run_scenario(start_old_copy_after_restore)
