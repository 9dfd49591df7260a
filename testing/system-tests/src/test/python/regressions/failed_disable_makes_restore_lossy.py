"""All hubs are down, so 'backup disable' fails. They are then restored from the repository, which has every write.

Expected: the restore is not lossy.
"""

from harness import assert_outcome, require_precondition, run_scenario


def run_test(chain):
    chain.create_item("tea", 100)
    chain.destroy_nodes(chain.list_nodes("hub-"))
    require_precondition(chain.run_command("backup disable", check=False).returncode != 0, "the command succeeded")
    chain.run_command("cluster restore")
    chain.refresh_nodes()
    chain.wait_for_resets(1)
    shard = chain.read_hub("/v1/backup")["shards"][0]
    assert_outcome(not shard["awaits_finish_restore"], f"the shard's status is {shard}")


run_scenario(run_test)
