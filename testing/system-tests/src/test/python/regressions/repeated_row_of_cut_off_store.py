"""After a restore, a stock row is repeated that its store never received.

Store 1 receives 50 units after the backup, and is cut off. A row restates its record of 50. After a restore, the row is
repeated as the runbook says. It must not add the delivery again, nor undo a later sale.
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
    chain.back_up_hubs()
    post_line(chain, 1, "deliveries", "tea", 50)
    wait_for_settlement(chain, 1)
    chain.cut_store(1)
    path = chain.write_csv("store,sku,stock", [(1, "tea", 50)])
    chain.run_command("import stock", path)
    # Store 2 commits the hubs' count of changes within 2 s.
    time.sleep(6)
    chain.restore_hubs()
    chain.heal_store(1)
    post_line(chain, 1, "sales", "tea", 10)
    chain.resync_stores("--catalog-only")
    chain.run_command("import stock", path)
    chain.resync_stores()
    wait_for_settlement(chain, 1)
    balance = read_balance(chain, "tea")
    assert_outcome(balance == 40, f"balance {balance}, expected 40")


run_scenario(run_repeated_row, store_count=2)
