"""`store rebuild --from` gets a disk of a deleted pilot chain, and then one of its own chain. Each has issued a gift
card. Neither has a chain-id file, as release 0.2.0 leaves them, and the restored hubs have no operation of either.
Expected: the command refuses the first disk, and recovers the card of the second.
"""

import shutil

from harness import BASE_PORT, assert_outcome, run_scenario


def create_disk(chain, name):
    """Issue a card and destroy the store. Return the code, and a copy of a node's directory without its chain-id."""
    code = chain.issue_gift_card(1, 500)
    node_id = chain.find_leader(1)
    chain.run_command("cluster stop", *chain.list_store_nodes(1))
    disk = shutil.copytree(chain.get_data_directory(node_id), chain.work_directory / name)
    (disk / "chain-id").unlink()
    for node_id in chain.list_store_nodes(1):
        shutil.rmtree(chain.get_data_directory(node_id))
    return code, disk


def check_only_own_disk_is_accepted(chain):
    _, pilot_disk = create_disk(chain, "pilot-disk")
    chain.run_command("cluster down")
    shutil.rmtree(chain.directory)
    chain.run_command("cluster up", "--stores", 1, "--shards", 1, "--base-port", BASE_PORT + 1, "--no-backup")
    chain.refresh_nodes()
    chain.copy_hubs()
    code, own_disk = create_disk(chain, "own-disk")
    chain.restore_hub_copy()

    pilot = chain.run_command("store rebuild", "--store", 1, "--from", pilot_disk, check=False)
    assert_outcome(pilot.returncode == 1 and "another chain" in pilot.stderr, f"the pilot's disk got {pilot}")
    own = chain.run_command("store rebuild", "--store", 1, "--from", own_disk, check=False)
    assert_outcome(own.returncode == 0, f"the chain's own disk was refused: {own.stderr}")
    chain.wait_for_mode(1, "connected")
    card = chain.send_to_store(1, "POST", "/v1/gift-cards/lookup", {"code": code})
    assert_outcome(card.body.get("balance") == 500, f"the lookup got {card}, expected a balance of 500")


run_scenario(check_only_own_disk_is_accepted)
