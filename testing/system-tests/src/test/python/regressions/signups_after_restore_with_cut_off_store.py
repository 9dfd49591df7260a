"""After a restore, store 1 reports to the hubs and is then cut off. Store 2 must accept signups.

CONTROL=1 cuts store 1 off before the restore.
"""
import time

from harness import IS_CONTROL, assert_outcome, require_accepted, run_scenario


def run_test(chain):
    chain.create_item("tea", 900)
    time.sleep(3)
    require_accepted(chain.post_operation(1, "accounts", account="70"))
    chain.issue_gift_card(1, 500)
    for store in (1, 2):
        chain.record_sales(store, "tea", 3)
        chain.wait_for_merge(store)
    if IS_CONTROL:
        chain.cut_store(1)
    chain.restore_hubs()
    time.sleep(12)
    print("modes after the restore:", chain.read_mode(1), chain.read_mode(2), flush=True)
    if not IS_CONTROL:
        chain.cut_store(1)
    chain.wait_for_resets(2)
    chain.wait_for_mode(2, "connected")
    time.sleep(12)
    responses = [chain.post_operation(2, "accounts", account=str(account)) for account in range(100, 110)]
    refusals = [response for response in responses if not response.is_accepted]
    print("statuses:", [response.status for response in responses], flush=True)
    assert_outcome(
        not refusals,
        f"store 2 is {chain.read_mode(2)}, and refuses {len(refusals)} of 10 signups: {refusals[:1]}",
    )


run_scenario(run_test, store_count=2, shard_count=2)
