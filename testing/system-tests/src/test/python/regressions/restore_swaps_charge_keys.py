"""A rolled-back store's till reuses a sequence for another invoice of the same supplier and amount, and both run.
The hubs are restored, and the store's old disk is salvaged. The supplier deduplicates by
key, and the operator retries each in_doubt action whose key the supplier has not received.

Expected: each invoice runs once. CONTROL=1 gives the second invoice another amount.
"""

import http.server
import json
import shutil
import threading
import time

from harness import (
    BASE_PORT,
    HOST,
    IS_CONTROL,
    assert_outcome,
    require_accepted,
    require_precondition,
    run_scenario,
    wait_until,
)

SUPPLIER_PORT = BASE_PORT + 127  # The last port that KnownIssuesTest reserves.
REFERENCES = ["INVOICE-1", "INVOICE-2"]
references_by_key = {}


class SupplierHandler(http.server.BaseHTTPRequestHandler):
    """Accepts every charge, and records the reference of the first one for each Idempotency-Key."""

    def do_POST(self):
        charge = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        references_by_key.setdefault(self.headers["Idempotency-Key"], charge["reference"])
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


def post_charge(chain, reference, amount):
    require_accepted(
        chain.post_operation(1, "supplier-charges", sequence=50, supplier="bakery", amount=amount, reference=reference)
    )


def wait_for_executions(expected_count):
    is_complete = wait_until(lambda: len(references_by_key) == expected_count)
    require_precondition(is_complete, f"the supplier ran {references_by_key}, expected {expected_count} charges")


def wait_for_actions(chain):
    """Return the actions of both invoices once each is done or in_doubt."""
    actions = []

    def is_complete():
        actions[:] = chain.read_hub_list("/v1/external-actions")
        return len(actions) >= len(REFERENCES) and all(action["state"] in ("done", "in_doubt") for action in actions)

    require_precondition(wait_until(is_complete), f"expected two actions that are done or in_doubt, got {actions}")
    return actions


def check_charges(chain):
    supplier = http.server.ThreadingHTTPServer((HOST, SUPPLIER_PORT), SupplierHandler)
    threading.Thread(target=supplier.serve_forever, daemon=True).start()
    node_ids = chain.list_store_nodes(1)
    chain.create_item("MILK", 100)
    chain.record_sales(1, "MILK", 2)
    chain.wait_for_merge(1)
    chain.take_vm_snapshot(node_ids)
    post_charge(chain, REFERENCES[0], 5000)
    wait_for_executions(1)
    chain.wait_for_merge(1)

    chain.cut_store(1)
    chain.kill_nodes(node_ids[:1])
    old_directory = chain.work_directory / "old" / node_ids[0]
    shutil.copytree(chain.get_data_directory(node_ids[0]), old_directory)
    chain.start_nodes(node_ids[:1])
    chain.revert_to_vm_snapshot(node_ids)
    post_charge(chain, REFERENCES[1], 5001 if IS_CONTROL else 5000)
    chain.heal_store(1)
    time.sleep(5)
    chain.run_command("store salvage", "--store", 1, check=False)
    chain.wait_for_mode(1, "connected")
    wait_for_executions(2)

    chain.restore_hubs()
    chain.wait_for_resets()
    chain.run_command("store salvage", "--store", 1, "--from", old_directory, check=False)
    chain.wait_for_mode(1, "connected")
    for action in wait_for_actions(chain):
        if action["state"] == "in_doubt" and not any(action["idempotency_key"] in key for key in references_by_key):
            require_accepted(chain.send_to_hub("POST", f"/v1/external-actions/{action['id']}/retry"))
    wait_for_actions(chain)

    references = sorted(references_by_key.values())
    assert_outcome(references == REFERENCES, f"the supplier ran {references}, expected {REFERENCES}")


run_scenario(
    check_charges, cluster_options=("--supplier-url", f"http://{HOST}:{SUPPLIER_PORT}/", "--deduplication-hours", 24)
)
