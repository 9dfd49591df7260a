"""Store 1's home shard is 1, and the items are in shard 2. The hubs are lost, and the repository has lost its newest
period (log and history), in which the item milk was created. Only store 1 knows it, and it is cut off. Store 2
resets, head office creates the item truffle, and store 1 reconnects.

Expected (docs/backup.md, "The shard then merges nothing more of those stores"; known issue, "Nothing is booked to
it"): neither the history nor the feed has a sale of truffle, because only milk was sold. CONTROL=1 has one shard.
"""

import shutil
import time
from collections import Counter

from harness import IS_CONTROL, assert_outcome, require_accepted, run_scenario, wait_until

LOST_SKU, NEW_SKU = "milk", "truffle"  # Both belong to shard 2 of 2.


def count_sold_skus(entries):
    return Counter(line.get("sku") for entry in entries if entry.get("type") == "sale" for line in entry["lines"])


def read_feed(chain):
    entries, page = [], {"next": "0"}
    while page["next"]:
        page = require_accepted(chain.send_to_hub("GET", f"/v1/feed?after={page['next']}"))
        entries += next(value for value in page.values() if isinstance(value, list))
    return entries


def check_sales_keep_their_item(chain):
    chain.create_item("tea", 100)
    chain.cut_store(2)
    time.sleep(3)
    repository, copy = chain.directory / "backup", chain.work_directory / "copy"
    with chain.pause_nodes(chain.list_nodes("hub-")):
        shutil.copytree(repository, copy)
    chain.create_item(LOST_SKU, 50)
    chain.record_sales(1, LOST_SKU, 5)
    chain.wait_for_merge(1)
    chain.cut_store(1)
    chain.destroy_nodes(chain.list_nodes("hub-"))
    shutil.rmtree(repository)
    copy.rename(repository)
    chain.run_command("cluster restore")
    chain.refresh_nodes()
    chain.heal_store(2)
    chain.wait_for_resets(2)
    if not chain.send_to_hub("PUT", f"/v1/items/{NEW_SKU}", {"name": NEW_SKU}).is_accepted:
        return
    chain.heal_store(1)
    wait_until(lambda: count_sold_skus(chain.read_hub_list("/v1/stores/1/operations")), 30, 1)
    time.sleep(3)
    history_counts = count_sold_skus(chain.read_hub_list("/v1/stores/1/operations"))
    feed_counts = count_sold_skus(read_feed(chain))
    status = chain.run_command("backup status", check=False)
    assert_outcome(
        NEW_SKU not in history_counts and NEW_SKU not in feed_counts,
        f"only {LOST_SKU} was sold, but the history has {dict(history_counts)}, "
        f"and the feed {dict(feed_counts)}; {status.stdout} {status.stderr}",
    )


run_scenario(check_sales_keep_their_item, store_count=2, shard_count=1 if IS_CONTROL else 2)
