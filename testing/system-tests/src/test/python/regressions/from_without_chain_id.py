"""`store salvage --from` gets a disk of a deleted pilot chain, and then one of its own chain. Neither has a
chain-id file, as release 0.2.0 leaves them. Both chains have the same sales under the same identities.
Expected: the command refuses the first disk, and accepts the second.
"""

import shutil

from harness import BASE_PORT, assert_outcome, read_balance, require_accepted, run_scenario, wait_for_propagation


def create_disk(chain, name, sale_count):
    """Record sale_count sales, and return a copy of a store node's directory without its chain-id file."""
    chain.create_item("A", 1000)
    wait_for_propagation(chain)
    for sequence in range(1, sale_count + 1):
        require_accepted(chain.post_sale(1, "A", till="t", sequence=sequence))
    chain.wait_for_merge(1)
    node_id = chain.find_leader(1)
    chain.kill_nodes([node_id])
    disk = shutil.copytree(chain.get_data_directory(node_id), chain.work_directory / name)
    chain.start_nodes([node_id])
    (disk / "chain-id").unlink()
    return disk


def check_only_own_disk_is_accepted(chain):
    pilot_disk = create_disk(chain, "pilot-disk", 5)
    chain.run_command("cluster down")
    shutil.rmtree(chain.directory)
    chain.run_command("cluster up", "--stores", 1, "--shards", 1, "--base-port", BASE_PORT + 1)
    chain.refresh_nodes()
    own_disk = create_disk(chain, "own-disk", 2)

    exit_codes = [
        chain.run_command("store salvage", *options, check=False).returncode
        for options in (
            ["--from", pilot_disk],
            ["--from", pilot_disk, "--assume-same-chain", "--dry-run"],
            ["--from", own_disk],
        )
    ]

    balance = read_balance(chain, "A")
    assert_outcome((exit_codes, balance) == ([1, 0, 0], 998), f"the exit codes are {exit_codes}, the balance {balance}")


run_scenario(check_only_own_disk_is_accepted)
