"""The hubs are upgraded. A rebuilt store that still runs release 0.2.0 sells, and a disk with another sale is salvaged.

Expected: the store accepts a void of its own sale.

RELEASE_ESCROW must name the launcher of release 0.2.0. CONTROL=1 upgrades the store too.
"""

import os
import shutil

import harness
from harness import IS_CONTROL, assert_outcome, import_product, post_line, run_scenario, wait_for_settlement

CURRENT_ESCROW, harness.ESCROW = harness.ESCROW, os.environ["RELEASE_ESCROW"]


def run_test(chain):
    import_product(chain, "tea")
    post_line(chain, 1, "deliveries", "tea", 100)
    wait_for_settlement(chain, 1)
    chain.cut_store(1)
    post_line(chain, 1, "sales", "tea", 30)

    leader = chain.find_leader(1)
    chain.kill_nodes(chain.list_store_nodes(1))
    disk_directory = shutil.copytree(chain.get_data_directory(leader), chain.work_directory / "found" / leader)
    for node_id in chain.list_store_nodes(1):
        shutil.rmtree(chain.get_data_directory(node_id))
    chain.heal_store(1)
    chain.run_command("store rebuild", "--store", 1)

    node_ids = list(chain.nodes) if IS_CONTROL else chain.list_nodes("hub-")
    chain.run_command("cluster stop", *node_ids)
    harness.ESCROW = CURRENT_ESCROW
    chain.start_nodes(node_ids)
    chain.wait_for_mode(1, "connected")
    receipt = post_line(chain, 1, "sales", "tea", 5)
    wait_for_settlement(chain, 1)
    chain.run_command("store salvage", "--from", disk_directory)

    response = chain.post_operation(1, "voids", original={"till": receipt["till"], "sequence": receipt["sequence"]})
    assert_outcome(response.is_accepted, f"the void got {response.status} {response.body.get('code')}, expected 2xx")


run_scenario(run_test)
