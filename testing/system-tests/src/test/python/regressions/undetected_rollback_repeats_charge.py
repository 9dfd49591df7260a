"""All hubs are reverted, without 'host trust', to a snapshot in which a charge was pending. Its store is cut off.
Promise: a supplier charge runs exactly once.
Expected: a supplier that cannot deduplicate executes the charge once.
CONTROL=1 only restarts the hubs.
"""

import http.server
import threading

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
is_available = threading.Event()
executed_charges = []


class SupplierHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if is_available.is_set():
            executed_charges.append(body)
            self.send_response_only(204)
        else:
            self.send_response_only(429)
            self.send_header("Retry-After", "15")
        self.end_headers()


def run_test(chain):
    def wait_for_charge(field, expected):
        def has_expected_value():
            return any(action.get(field) == expected for action in chain.read_hub_list("/v1/external-actions"))

        require_precondition(wait_until(has_expected_value, 60), f"the charge's {field} is not {expected}")

    threading.Thread(
        target=http.server.HTTPServer((HOST, SUPPLIER_PORT), SupplierHandler).serve_forever, daemon=True
    ).start()
    charge = {"till": "office", "sequence": 1, "supplier": "acme", "amount": 100}
    require_accepted(chain.send_to_store(1, "POST", "/v1/supplier-charges", charge))
    wait_for_charge("detail", "HTTP 429")
    node_ids = chain.list_nodes("hub-")
    chain.take_vm_snapshot(node_ids)
    is_available.set()
    wait_for_charge("state", "done")
    chain.cut_store(1)
    if IS_CONTROL:
        chain.run_command("cluster stop", *node_ids)
        chain.start_nodes(node_ids)
    else:
        chain.revert_to_vm_snapshot(node_ids)
    wait_until(lambda: len(executed_charges) > 1, 45)
    assert_outcome(len(executed_charges) == 1, f"the supplier executed one charge {len(executed_charges)} times")


run_scenario(
    run_test,
    store_count=1,
    cluster_options=("--supplier-url", f"http://{HOST}:{SUPPLIER_PORT}/charges", "--deduplication-hours", "0"),
)
