"""After the runbook 'Repair diverged hubs', no external action of the shard has a state that is reported as certain.

Expected: the charge is in_doubt. CONTROL=1 promotes without --diverged, and expects that it stays pending.
"""

from harness import HOST, IS_CONTROL, assert_outcome, require_accepted, run_scenario, wait_until


def check_charge_state(chain):
    require_accepted(chain.post_operation(1, "supplier-charges", supplier="dairy", amount=900))
    chain.wait_for_merge(1)
    survivor_id, *other_ids = chain.list_nodes("hub-")
    chain.run_command("cluster stop", survivor_id)
    chain.destroy_nodes(other_ids)
    chain.run_command("host promote", "--host", HOST, "--node", survivor_id, *([] if IS_CONTROL else ["--diverged"]))
    chain.start_nodes([survivor_id, *other_ids])
    chain.run_command("host wait", "--host", HOST, "--node", ",".join(other_ids))
    chain.resync_stores()

    def list_states():
        return [action["state"] for action in chain.read_hub_list("/v1/external-actions")]

    expected = ["pending" if IS_CONTROL else "in_doubt"]
    assert_outcome(
        wait_until(lambda: list_states() == expected), f"the states are {list_states()}, expected {expected}"
    )


run_scenario(check_charge_state)
