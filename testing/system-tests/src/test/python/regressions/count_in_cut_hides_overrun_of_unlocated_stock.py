"""A cut-off store's count makes the hubs take its sale in hand of unlocated stock for a find, so its overrun gets no
compensation. No mistake, no loss, and every flag is true.

Trigger: 26 units are imported chain-wide: 20 at store 1, which counts them, and 3 each at stores 2 and 3. Cut-off
store 2 sells its 3 with goods_in_hand and 6 more without, and counts 0. Store 1 sells its 20.
Expected: the balance is -3, and 3 units are compensated. CONTROL=1 leaves the count of store 2 out.
"""

import time

from harness import (
    IS_CONTROL,
    assert_outcome,
    import_product,
    post_line,
    read_balance,
    reconnect_store,
    run_scenario,
    wait_until,
)
from merge_support import list_compensations, wait_for_merges

RECLAIM_DELAY_S = 14


def check_overrun(chain):
    import_product(chain, "tea", 26)
    wait_for_merges(chain, 1, 2, 3)
    chain.cut_store(2)
    chain.wait_for_mode(2, "partitioned")
    time.sleep(RECLAIM_DELAY_S)
    post_line(chain, 2, "sales", "tea", 3, goods_in_hand=True)
    post_line(chain, 2, "sales", "tea", 6)
    if not IS_CONTROL:
        post_line(chain, 2, "counts", "tea", 0, corrects=None)
    post_line(chain, 1, "sales", "tea", 20)
    post_line(chain, 1, "counts", "tea", 0, corrects=None)
    wait_for_merges(chain, 1)
    reconnect_store(chain, 2)
    wait_until(lambda: list_compensations(chain), timeout_s=60)
    balance, compensations = read_balance(chain, "tea"), list_compensations(chain)
    assert_outcome(
        balance == -3 and sum(entry[3] for entry in compensations) == 3,
        f"29 of 26 units are sold; the balance is {balance}, and the compensations are {compensations}",
    )


if __name__ == "__main__":
    run_scenario(check_overrun, store_count=3)
