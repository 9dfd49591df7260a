"""A rolled-back store's till reuses a sequence for an equal basket on the next business date, and a
salvage merges both sales.
The hubs are then restored, and the two earlier disks are salvaged, the newer one first.
Promise: docs/hub-api.md, "After any restore, skip each `id` that you already have". Expected: the consumer has 2 sales.
CONTROL=1 salvages the older disk first.
"""

import os
import shutil

from harness import assert_outcome, require_accepted, run_scenario

IS_CONTROL = os.environ.get("CONTROL") == "1"


def check_feed_ids(chain):
    node_ids, directories, date_by_id = chain.list_store_nodes(1), [], {}

    def copy_disk():
        directories.append(chain.work_directory / f"disk-{len(directories)}" / node_ids[0])
        with chain.pause_nodes(node_ids):
            shutil.copytree(chain.get_data_directory(node_ids[0]), directories[-1])

    def read_feed(cursor):
        while True:
            response = chain.send_to_hub("GET", f"/v1/feed?sources=1&after={cursor}")
            cursor = response.body["cursor"]
            for entry in response.body.get("entries", []):
                date_by_id.setdefault(entry["id"], entry["data"]["business_date"])
            if response.is_accepted and response.body["next"] is None:
                return cursor

    chain.create_item("KETTLE", 100)
    chain.take_vm_snapshot(node_ids)
    require_accepted(chain.post_sale(1, "KETTLE", sequence=1, business_date="2027-01-31"))
    chain.wait_for_merge(1)
    chain.cut_store(1)
    copy_disk()
    chain.revert_to_vm_snapshot(node_ids)
    require_accepted(chain.post_sale(1, "KETTLE", sequence=1, business_date="2027-02-01"))
    copy_disk()
    chain.heal_store(1)
    chain.run_command("store salvage", "--store", 1)
    cursor = read_feed("0")
    chain.restore_hubs()
    if not IS_CONTROL:
        directories.reverse()
    chain.wait_for_resets()
    chain.run_command("store salvage", "--from", directories[0])
    chain.run_command("store salvage", "--from", directories[1])
    read_feed(cursor)
    sold_count = chain.read_hub("/v1/items/KETTLE")["sold"]
    assert_outcome(
        len(date_by_id) == sold_count == 2, f"the ledger has {sold_count} sales, and the consumer {date_by_id}"
    )


run_scenario(check_feed_ids)
