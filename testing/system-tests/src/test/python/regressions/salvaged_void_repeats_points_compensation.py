"""A member has a compensated debt of 100 points, which a sale's earned points repay. Store 1 voids that sale in a cut,
loses its disks, and is rebuilt. A disk with the void is found and salvaged.

Expected, by docs/loyalty.md: the debt returns without another compensation. CONTROL=1 heals the store instead.
"""

import shutil

from harness import (
    IS_CONTROL,
    assert_outcome,
    reconnect_store,
    require_accepted,
    require_precondition,
    run_scenario,
    void_sale,
    wait_for_settlement,
    wait_until,
)

ACCOUNT = "1001"


def post_points(chain, **fields):
    receipt = require_accepted(chain.post_operation(1, "sales", lines=[], account=ACCOUNT, **fields))
    wait_for_settlement(chain, 1)
    return receipt


def read_debt(chain):
    return chain.read_hub(f"/v1/accounts/{ACCOUNT}")["debt"]


def list_compensated_points(chain):
    return [compensation["quantity"] for compensation in chain.read_hub_list("/v1/compensations")]


def rebuild_and_salvage(chain):
    leader = chain.find_leader(1)
    chain.kill_nodes(chain.list_store_nodes(1))
    disk_directory = shutil.copytree(chain.get_data_directory(leader), chain.work_directory / "found" / leader)
    for node_id in chain.list_store_nodes(1):
        shutil.rmtree(chain.get_data_directory(node_id))
    chain.heal_store(1)
    chain.run_command("store rebuild", "--store", 1)
    chain.run_command("store salvage", "--from", disk_directory)
    chain.refresh_nodes()


def run_test(chain):
    chain.import_accounts([ACCOUNT], 0, 1)
    first_sale = post_points(chain, earn_points=100)
    post_points(chain, redeem_points=100)
    void_sale(chain, first_sale)
    require_precondition(wait_until(lambda: list_compensated_points(chain) == [100]), "the overrun has no compensation")
    repaying_sale = post_points(chain, earn_points=100)
    require_precondition(read_debt(chain) == 0, "the earned points have not repaid the debt")

    chain.cut_store(1)
    void_sale(chain, repaying_sale)
    if not IS_CONTROL:
        rebuild_and_salvage(chain)
    reconnect_store(chain, 1)
    require_precondition(wait_until(lambda: read_debt(chain) == 100), "the debt has not returned")
    quantities = list_compensated_points(chain)
    assert_outcome(quantities == [100], f"a debt of 100 points has the compensations {quantities}, expected [100]")


run_scenario(run_test)
