"""A store sells in a cut, and is declared lost. The deployment directory is copied, and the store's disk is salvaged.
The hubs and that copy are then restored.

Expected: the hubs have the sale. CONTROL=1 copies the directory after the salvage.
"""

from harness import IS_CONTROL, assert_outcome, create_located_item, post_line, read_balance, run_scenario


def read_configuration(chain):
    paths = chain.directory.glob("*.json")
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
    configuration = read_configuration(chain)
    chain.run_command("store salvage", "--from", chain.work_directory / "vm-snapshot" / leader)
    if IS_CONTROL:
        configuration = read_configuration(chain)

    restore_configuration(chain, configuration)
    chain.restore_hubs()
    chain.wait_for_resets(2)
    balance = read_balance(chain, "tea")
    assert_outcome(balance == 70, f"the balance is {balance}, expected 70")
    chain.run_command("audit")


run_scenario(run_test, store_count=2)
