"""A charge is pending while the repository is down, and the hubs' disks are snapshotted. The operator runs
'backup disable', so the charge runs and an adjustment is acknowledged. The old repository returns, and is marked
out of date. The hubs are then reverted to the snapshot. The store is connected throughout.

Expected: the shard is superseded, so the supplier is paid once (P4), and no read lacks the adjustment.
REMEDY=change enables another repository instead. CONTROL=1 only waits for the repository.
"""

import http.server
import os
import threading
import time

from charge_support import (
    SUPPLIER_OPTIONS,
    SUPPLIER_PORT,
    SupplierHandler,
    executed_charges,
    is_available,
    wait_for_charge,
)
from harness import HOST, IS_CONTROL, assert_outcome, require_accepted, run_scenario, wait_until


def run_test(chain):
    threading.Thread(
        target=http.server.HTTPServer((HOST, SUPPLIER_PORT), SupplierHandler).serve_forever, daemon=True
    ).start()
    is_available.set()
    hub_nodes = chain.list_nodes("hub-")
    chain.create_item("tea", 100)
    repository, unmounted_path = chain.directory / "backup", chain.directory / "unmounted"
    repository.rename(unmounted_path)
    charge = {"till": "office", "sequence": 1, "supplier": "acme", "amount": 100}
    require_accepted(chain.send_to_store(1, "POST", "/v1/supplier-charges", charge))
    wait_for_charge(chain, "state", "pending")
    time.sleep(7)
    chain.take_vm_snapshot(hub_nodes)
    if IS_CONTROL:
        unmounted_path.rename(repository)
    elif os.environ.get("REMEDY") != "change":
        chain.run_command("backup disable")
    else:
        chain.run_command("backup enable", "--url", f"file:{chain.work_directory / 'new-repository'}")
    wait_for_charge(chain, "state", "done")
    body, headers = {"quantity": 50, "reason": "test"}, {"Idempotency-Key": "second"}
    require_accepted(chain.send_to_hub("POST", "/v1/items/tea/adjustments", body, headers))
    chain.record_sales(1, "tea", 3)
    if not IS_CONTROL:
        unmounted_path.rename(repository)
    time.sleep(6)
    print("old repository:", chain.run_command("backup verify", "--url", f"file:{repository}", check=False).stderr)
    chain.revert_to_vm_snapshot(hub_nodes)
    wait_until(lambda: len(executed_charges) > 1, 20)
    item = chain.send_with_retry(hub_nodes, "GET", "/v1/items/tea", timeout_s=3)
    print(chain.send_request("hub-1-1", "GET", "/v1/backup"), item.body.get("code"))
    assert_outcome(
        len(executed_charges) == 1 and item.body.get("adjusted", 150) == 150,
        f"the supplier executed one charge {len(executed_charges)} times, and a read got {item.status} with "
        f"adjusted={item.body.get('adjusted')} of 150",
    )


run_scenario(run_test, cluster_options=SUPPLIER_OPTIONS)
