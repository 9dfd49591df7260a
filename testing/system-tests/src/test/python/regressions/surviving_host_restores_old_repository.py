"""The repository is changed, and the hubs are then lost. Their node.json still names the old one.

Expected: 'host restore' fills the nodes from the new repository, and they accept writes.
CONTROL=1 keeps the repository.
"""

from harness import HOST, IS_CONTROL, assert_outcome, read_balance, require_precondition, run_scenario, wait_until


def is_marked_as_moved(chain, url):
    return "is out of date" in chain.run_command("backup verify", "--url", url, check=False).stderr


def check_restore(chain):
    node_ids = chain.list_nodes("hub-")
    config_paths = [chain.directory / "nodes" / node_id / "node.json" for node_id in node_ids]
    old_config_by_path = {path: path.read_text() for path in config_paths}
    if not IS_CONTROL:
        chain.run_command("backup enable", "--url", f"file:{chain.work_directory / 'second-repository'}")
        old_url = f"file:{chain.directory / 'backup'}"
        require_precondition(wait_until(lambda: is_marked_as_moved(chain, old_url), 60), f"{old_url} has no mark")
    chain.create_item("tea", 100)
    chain.destroy_nodes(node_ids)
    chain.run_command("backup restore")
    for path, config in old_config_by_path.items():
        path.write_text(config)

    restore = chain.run_command("host restore", "--host", HOST, "--node", ",".join(node_ids), check=False)

    assert_outcome(restore.returncode == 0, f"'host restore' failed: {restore.stderr}")
    chain.start_nodes(node_ids)
    chain.wait_for_resets()
    chain.create_item("rice", 5)
    balance = read_balance(chain, "tea")
    assert_outcome(balance == 100, f"the balance is {balance}, expected 100")


run_scenario(check_restore)
