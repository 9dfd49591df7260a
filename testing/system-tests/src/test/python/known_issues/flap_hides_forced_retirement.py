"""Store 2 is cut off, and retired by force through the API, so its nodes keep running as on real
hosts. Its link (RTT 600 ms)
then returns until one report has arrived, and fails again. The store never gets the retirement, and sells 5 units.
Promise: docs/operations.md, "Close a store": `audit`, `store salvage` and `store resync` name a
store whose last sales the
hubs may lack, and exit 1.
CONTROL=1 leaves out the flap. EARLY_SALE_COUNT is the number of sales between the cut and the retirement.
May pass by chance.
"""

import json
import os
import socket
import sys
import time

from harness import HOST, assert_outcome, require_accepted, require_precondition, run_scenario, wait_until

EARLY_SALE_COUNT = int(os.environ.get("EARLY_SALE_COUNT", "0"))


def flap_link(chain):
    """Restores the proxy's configuration of the cut directly, because `cluster cut` takes longer than half an RTT."""
    config_path = next(chain.directory.rglob("proxy*.json"))
    cut_config, epoch = config_path.read_text(), chain.read_hub("/v1/stores/2")["epoch"]
    chain.heal_store(2)
    require_precondition(
        wait_until(lambda: chain.read_hub("/v1/stores/2")["epoch"] > epoch, interval_s=0.01), "no report arrived"
    )
    config_path.write_text(cut_config)
    with socket.create_connection((HOST, json.loads(cut_config)["control_port"])) as connection:
        connection.recv(1)


def check_forced_retirement(chain):
    chain.create_item("MILK", 400)
    time.sleep(2)
    chain.record_sales(2, "MILK", 1)
    chain.wait_for_merge(2)
    chain.cut_store(2)
    chain.run_command("cluster shape", "--stores", 2, "--rtt-ms", 600)
    chain.record_sales(2, "MILK", EARLY_SALE_COUNT)
    require_accepted(chain.send_to_hub("POST", "/v1/stores/2/retire", {"force": True}))
    if os.environ.get("CONTROL") != "1":
        flap_link(chain)
    time.sleep(8)
    chain.record_sales(2, "MILK", 5)
    # In a local cluster, this also stops the nodes. It removes the store from the deployment.
    chain.run_command("store retire", "--store", 2, "--force")
    print(chain.read_hub("/v1/stores/2"), file=sys.stderr)
    exit_codes = {
        command: chain.run_command(command, check=False).returncode
        for command in ("audit --strict --timeout-s 3", "store salvage", "store retire --store 2 --timeout-s 3")
    }
    sold_count, expected_count = chain.read_hub("/v1/items/MILK")["sold"], 6 + EARLY_SALE_COUNT
    assert_outcome(
        sold_count == expected_count or all(exit_codes.values()),
        f"the ledger has {sold_count} of {expected_count} sales; exit codes: {exit_codes}",
    )


run_scenario(check_forced_retirement, store_count=2)
