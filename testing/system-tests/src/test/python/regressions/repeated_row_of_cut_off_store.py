"""Store 1 receives 50 units, and is cut off. A row restates its record of 50, and is repeated after a restore.

It must not add the delivery again, nor undo a later sale.
"""

import time

from harness import (
    assert_outcome,
    import_product,
    post_line,
    read_balance,
    run_scenario,
    wait_for_settlement,
)


def run_repeated_row(chain):
    import_product(chain, "tea", 0)
    post_line(chain, 1, "deliveries", "tea", 50)
    wait_for_settlement(chain, 1)
    chain.cut_store(1)
    path = chain.write_csv("store,sku,stock", [(1, "tea", 50)])
    chain.run_command("import stock", path)
    time.sleep(6)
    chain.restore_hubs()
    chain.heal_store(1)
    post_line(chain, 1, "sales", "tea", 10)
    chain.run_command("import stock", path)
    chain.wait_for_resets()
    wait_for_settlement(chain, 1)
    balance = read_balance(chain, "tea")
    assert_outcome(balance == 40, f"balance {balance}, expected 40")


run_scenario(run_repeated_row, store_count=2)
