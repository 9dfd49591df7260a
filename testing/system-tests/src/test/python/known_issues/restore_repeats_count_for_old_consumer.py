"""A store counts 90 where its record has 100, and hubs without a repository are restored from a copy before that.

The consumer follows the manual of release 0.3.0: it adds each adjustment, and skips each id that it already has.
Its balance must be 90. CONTROL=1 omits the restore.
"""

from feed_support import read_adjustments, restore_copy
from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_balance,
    require_precondition,
    run_scenario,
    wait_for_settlement,
    wait_until,
)


def check_consumer_balance(chain):
    create_located_item(chain, "milk", {1: 100})
    wait_for_settlement(chain, 1)
    chain.copy_hubs()
    post_line(chain, 1, "counts", "milk", 90, corrects=None)
    require_precondition(wait_until(lambda: read_adjustments(chain)), "the feed lacks the count's adjustment")
    adjustment_by_id = read_adjustments(chain)
    if not IS_CONTROL:
        restore_copy(chain)
    wait_for_settlement(chain, 1)
    require_precondition(read_balance(chain, "milk") == 90, "the ledger lacks the count")

    adjustment_by_id |= read_adjustments(chain)
    balance = 100 + sum(adjustment["quantity"] for adjustment in adjustment_by_id.values())
    assert_outcome(balance == 90, f"the consumer's balance is {balance}, expected 90: {adjustment_by_id}")


run_scenario(check_consumer_balance, cluster_options=("--no-backup",))
