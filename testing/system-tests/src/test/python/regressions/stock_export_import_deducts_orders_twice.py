"""A store receives 10 units and has an open order of 4. `export stock` is then given unchanged to `import stock`.

The export's `stock` already excludes the order, and the import subtracts it again. Expected: the record and the
balance stay 6, and are 10 after the order's void. CONTROL=1 sells the 4 units instead.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    import_product,
    post_line,
    read_balance,
    read_store_item,
    run_scenario,
    void_sale,
    wait_for_settlement,
)

SKU = "TURKEY"


def scenario(chain):
    import_product(chain, SKU)
    post_line(chain, 1, "deliveries", SKU, 10)
    receipt = post_line(chain, 1, "sales", SKU, 4, **({} if IS_CONTROL else {"order": True}))
    wait_for_settlement(chain, 1)

    path = chain.work_directory / "stock.csv"
    chain.run_command("export stock", path)
    result = chain.run_command("import stock", path, check=False)
    wait_for_settlement(chain, 1)
    record, balance = read_store_item(chain, 1, SKU)["stock"], read_balance(chain, SKU)

    void_sale(chain, receipt)
    wait_for_settlement(chain, 1)
    final_balance = read_balance(chain, SKU)
    assert_outcome(
        (record, balance, final_balance) == (6, 6, 10),
        f"after the import (exit {result.returncode}) the record is {record} and the balance {balance}, expected 6; "
        f"after the void the balance is {final_balance}, expected 10",
    )


run_scenario(scenario)
