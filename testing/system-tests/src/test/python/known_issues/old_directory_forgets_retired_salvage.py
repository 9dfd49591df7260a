"""A store sells in a cut, and is declared lost. The hubs and the deployment directory are backed up, the store's disk
is salvaged, and both backups are restored.

Expected: the hubs have the sale, or the resync and the audit exit 1. CONTROL=1 copies the directory after the salvage.
"""

from harness import IS_CONTROL, assert_outcome, create_located_item, post_line, read_balance, run_scenario


def read_configuration(chain):
    paths = [*chain.directory.glob("*.json"), *chain.directory.glob("salvaged/*")]
    return {path: path.read_bytes() for path in paths}


def restore_configuration(chain, content_by_path):
    for path in read_configuration(chain).keys() - content_by_path.keys():
        path.unlink()
    for path, content in content_by_path.items():
        path.write_bytes(content)


def run_test(chain):
    create_located_item(chain, "tea", {1: 100, 2: 10})
    chain.cut_store(1)
    post_line(chain, 1, "sales", "tea", 40)
    leader = chain.find_leader(1)
    chain.take_vm_snapshot([leader])
    chain.destroy_nodes(chain.list_store_nodes(1))
    chain.run_command("store retire", "--store", 1, "--lost")
    chain.back_up_hubs()
    configuration = read_configuration(chain)
    chain.run_command("store salvage", "--from", chain.work_directory / "vm-snapshot" / leader)
    if IS_CONTROL:
        configuration = read_configuration(chain)

    restore_configuration(chain, configuration)
    chain.restore_hubs()
    chain.resync_stores("--catalog-only")
    exit_codes = [chain.resync_stores(check=False).returncode, chain.run_command("audit", check=False).returncode]
    balance = read_balance(chain, "tea")
    assert_outcome(
        balance == 70 or exit_codes == [1, 1],
        f"the balance is {balance}, expected 70; the resync and the audit exit {exit_codes}",
    )


run_scenario(run_test, store_count=2)
