"""A store sells in a cut, and is declared lost. Hubs without a repository are copied, the store's disk is salvaged, and
the copy is restored.

Expected: 'backup finish-restore' and the audit name the store, and another salvage restores the sale.
"""

from harness import assert_outcome, create_located_item, post_line, read_balance, run_scenario


def run_test(chain):
    create_located_item(chain, "tea", {1: 100, 2: 10})
    chain.cut_store(1)
    post_line(chain, 1, "sales", "tea", 40)
    leader = chain.find_leader(1)
    chain.take_vm_snapshot([leader])
    data_directory = chain.work_directory / "vm-snapshot" / leader
    chain.destroy_nodes(chain.list_store_nodes(1))
    chain.run_command("store retire", "--store", 1, "--lost")
    chain.refresh_nodes()
    chain.copy_hubs()
    chain.run_command("store salvage", "--from", data_directory)

    chain.restore_hub_copy()
    chain.wait_for_resets(2)
    output = chain.run_command("backup finish-restore").stdout
    assert_outcome("retired stores [1]" in output, f"'backup finish-restore' does not name store 1: {output}")
    audit = chain.run_command("audit", check=False)
    is_named = audit.returncode == 1 and "store 1 was salvaged after" in audit.stdout
    assert_outcome(is_named, f"the audit exits with {audit.returncode}: {audit.stdout}")
    chain.run_command("store salvage", "--from", data_directory)
    balance = read_balance(chain, "tea")
    assert_outcome(balance == 70, f"the balance is {balance}, expected 70")
    chain.run_command("audit")


run_scenario(run_test, store_count=2, cluster_options=("--no-backup",))
