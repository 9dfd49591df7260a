"""After a restore from the repository, a cut-off store's transfer is compensated, although that store has sold nothing.

Trigger: store 2 has 6 units. Cut off, it transfers them to store 1, which has 20. The hubs are restored. Store 1 sells
all that the hubs permit, and store 2 reconnects.
Expected: the deficit is shortfall, without a compensation. CONTROL=1 leaves the restore out.
"""

import time

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_balance,
    reconnect_store,
    require_precondition,
    run_scenario,
    wait_until,
)
from merge_support import list_compensations, wait_for_merges

RECLAIM_DELAY_S = 16


def check_compensations(chain):
    create_located_item(chain, "tea", {1: 20, 2: 6})
    wait_for_merges(chain, 1, 2)
    chain.cut_store(2)
    chain.wait_for_mode(2, "partitioned")
    post_line(chain, 2, "write-offs", "tea", 6, reason="transfer")
    post_line(chain, 1, "deliveries", "tea", 6, reason="transfer")
    time.sleep(RECLAIM_DELAY_S)
    if not IS_CONTROL:
        chain.restore_hubs()
        chain.wait_for_resets(1)
    post_line(chain, 1, "sales", "tea", 26)
    require_precondition(wait_until(lambda: chain.post_sale(1, "tea", 1).is_accepted), "no 27th unit was sold")
    wait_for_merges(chain, 1)
    reconnect_store(chain, 2)
    wait_until(lambda: list_compensations(chain), timeout_s=10)
    compensations = list_compensations(chain)
    assert_outcome(
        not compensations,
        f"store 2 has sold nothing; the balance is {read_balance(chain, 'tea')}, and the compensations are "
        f"{compensations}",
    )


if __name__ == "__main__":
    run_scenario(check_compensations, store_count=2)
