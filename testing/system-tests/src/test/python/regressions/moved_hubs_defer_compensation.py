"""The hubs are moved without data loss ('Move a whole store or all hubs') while stores 1 and 3 are cut off.

Store 1's overrun is compensated within 60 s of its heal, although store 3 stays cut off.
CONTROL=1 only restarts the hubs.
"""
import time

from harness import assert_outcome, require_accepted, require_precondition, run_scenario, wait_until


def run_test(chain):
    chain.create_item("tea", 900)
    chain.import_accounts(["1001"], 400, 1)
    time.sleep(4)
    chain.cut_store(1)
    chain.cut_store(3)
    chain.move_hubs()
    chain.wait_for_mode(2, "connected")
    time.sleep(16)
    for store in (1, 2):
        require_accepted(chain.post_sale(store, "tea", account="1001", redeem_points=300))
    chain.heal_store(1)
    require_precondition(wait_until(lambda: chain.read_hub("/v1/accounts/1001")["debt"] == 200), "debt is not 200")
    is_compensated = wait_until(lambda: chain.read_hub_list("/v1/compensations"), 65, 1)
    audit_exit_code = chain.run_command("audit", check=False).returncode
    assert_outcome(
        is_compensated,
        f"an overrun of 200 points has no compensation after 65 s; store 1 is {chain.read_mode(1)};"
        f" audit exit code {audit_exit_code}",
    )


run_scenario(run_test, store_count=3)
