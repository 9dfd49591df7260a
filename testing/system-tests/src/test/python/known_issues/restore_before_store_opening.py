"""After a backup, store 2 is opened, gets 100 units by a stock import, and sells 20. The hubs are restored.
Expected: the runbook's repeated import succeeds, and the resync compensates nothing.
"""

from harness import assert_outcome, require_accepted, run_scenario


def check_repeated_import(chain):
    chain.run_command("import products", chain.write_csv("sku,name,unit,stock", [("MILK", "Milk", "each", 0)]))
    chain.back_up_hubs()
    chain.run_command("store add")
    chain.refresh_nodes()
    stock_file = chain.write_csv("store,sku,stock", [(2, "MILK", 100)])
    chain.run_command("import stock", stock_file)
    require_accepted(chain.post_sale(2, "MILK", 20))
    chain.wait_for_merge(2)

    chain.restore_hubs()
    chain.resync_stores("--catalog-only")
    result = chain.run_command("import stock", stock_file, check=False)
    chain.resync_stores()

    compensations = chain.read_hub("/v1/compensations")["compensations"]
    assert_outcome(
        result.returncode == 0 and not compensations,
        f"the import printed {result.stderr!r}, and the compensations are {compensations}",
    )


run_scenario(check_repeated_import)
