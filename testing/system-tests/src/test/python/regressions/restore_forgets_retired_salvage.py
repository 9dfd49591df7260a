"""A store sells in a cut, and is declared lost. An old disk and a newer one are salvaged, each before a restore.

The restored hubs must have the salvaged sales, each once.
"""

from harness import assert_outcome, create_located_item, post_line, read_balance, run_scenario


def sell_and_copy_disk(chain, name):
    post_line(chain, 1, "sales", "tea", 20)
    leader = chain.find_leader(1)
    chain.take_vm_snapshot([leader])
    return (chain.work_directory / "vm-snapshot").rename(chain.work_directory / name) / leader


def assert_restored_balance(chain, expected):
    chain.restore_hubs()
    chain.wait_for_resets(2)
    actual = read_balance(chain, "tea"), chain.run_command("audit", check=False).returncode
    assert_outcome(actual == (expected, 0), f"the balance and the audit's exit code are {actual}, expected {expected}")


def run_test(chain):
    create_located_item(chain, "tea", {1: 100, 2: 10})
    chain.cut_store(1)
    old_directory, new_directory = [sell_and_copy_disk(chain, name) for name in ("old", "new")]
    chain.destroy_nodes(chain.list_store_nodes(1))
    chain.run_command("store retire", "--store", 1, "--lost")
    chain.run_command("store salvage", "--from", old_directory)
    assert_restored_balance(chain, 90)
    chain.run_command("store retire", "--store", 1, "--lost", "--from", new_directory)
    assert_restored_balance(chain, 70)
    chain.run_command("store salvage", "--from", old_directory)
    assert_restored_balance(chain, 70)


run_scenario(run_test, store_count=2)
