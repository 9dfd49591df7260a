"""A cut-off store sells, and is lost. A row of 0 clears its record, and its disks are then found and salvaged.

The row has already removed the sold units, so the other store's stock must remain.
"""

from harness import assert_outcome, create_located_item, import_stock, post_line, read_balance, run_scenario


def run_test(chain):
    create_located_item(chain, "tea", {1: 100, 2: 10})
    chain.cut_store(1)
    receipt = post_line(chain, 1, "sales", "tea", 40)
    node_ids = chain.list_store_nodes(1)
    chain.take_vm_snapshot(node_ids)
    chain.destroy_nodes(node_ids)
    chain.run_command("store retire", "--store", 1, "--lost")
    import_stock(chain, "tea", {1: 0})
    chain.run_command("store salvage", "--from", *(chain.work_directory / "vm-snapshot").iterdir())
    chain.assert_recorded_once(1, [receipt])
    balance, compensations = read_balance(chain, "tea"), chain.read_hub_list("/v1/compensations")
    assert_outcome(balance == 10 and not compensations, f"the balance is {balance}, expected 10: {compensations}")
    audit = chain.run_command("audit", check=False)
    assert_outcome(audit.returncode == 0, audit.stdout + audit.stderr)


run_scenario(run_test, store_count=2)
