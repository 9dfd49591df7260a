"""A store sells in a cut, and is declared lost. After the hubs' backup, an old disk and a newer one are salvaged.

After a restore, the resync and the audit must exit 1 until the hubs have all those sales, or the loss is accepted.
"""

from harness import assert_outcome, create_located_item, post_line, read_balance, run_scenario


def sell_and_copy_disk(chain, name):
    post_line(chain, 1, "sales", "tea", 20)
    leader = chain.find_leader(1)
    chain.take_vm_snapshot([leader])
    return (chain.work_directory / "vm-snapshot").rename(chain.work_directory / name) / leader


def assert_missing_count(chain, repair, expected_count):
    for result in (repair, chain.run_command("audit", check=False)):
        output = result.stdout + result.stderr
        is_reported = result.returncode == 1 and f"lack {expected_count} salvaged operations" in output
        assert_outcome(
            is_reported if expected_count else result.returncode == 0,
            f"expected {expected_count} missing operations, got exit code {result.returncode}: {output!r}",
        )


def restore_and_resync(chain):
    chain.restore_hubs()
    chain.resync_stores("--catalog-only")
    return chain.resync_stores(check=False)


def run_test(chain):
    create_located_item(chain, "tea", {1: 100, 2: 10})
    chain.cut_store(1)
    old_directory, new_directory = [sell_and_copy_disk(chain, name) for name in ("old", "new")]
    chain.destroy_nodes(chain.list_store_nodes(1))
    chain.run_command("store retire", "--store", 1, "--lost")
    chain.back_up_hubs()
    chain.run_command("store salvage", "--from", old_directory)
    assert_missing_count(chain, restore_and_resync(chain), 1)

    retirement = chain.run_command("store retire", "--store", 1, "--lost", "--from", new_directory)
    assert_missing_count(chain, retirement, 0)
    balance = read_balance(chain, "tea")
    assert_outcome(balance == 70, f"the balance is {balance}, expected 70")

    assert_missing_count(chain, restore_and_resync(chain), 2)
    assert_missing_count(chain, chain.run_command("store salvage", "--from", old_directory, check=False), 1)
    assert_missing_count(chain, chain.run_command("store salvage", "--accept-missing", check=False), 0)


run_scenario(run_test, store_count=2)
