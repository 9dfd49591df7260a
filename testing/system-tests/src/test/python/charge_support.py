"""A supplier that cannot deduplicate, and hubs that are reverted to disks on which its charge is pending."""

import http.server
import threading

from harness import (
    BASE_PORT,
    HOST,
    IS_CONTROL,
    assert_outcome,
    require_accepted,
    require_precondition,
    wait_until,
)

SUPPLIER_PORT = BASE_PORT + 127  # The last port that KnownIssuesTest reserves.
SUPPLIER_OPTIONS = ("--supplier-url", f"http://{HOST}:{SUPPLIER_PORT}/charges", "--deduplication-hours", "0")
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


def wait_for_charge(chain, field, expected):
    def has_expected_value():
        return any(action.get(field) == expected for action in chain.read_hub_list("/v1/external-actions"))

    require_precondition(wait_until(has_expected_value, 60), f"the charge's {field} is not {expected}")


def execute_charge_after_snapshot(chain):
    """Take a snapshot of the hubs while a charge of store 1 is pending, and wait until that charge is done."""
    threading.Thread(
        target=http.server.HTTPServer((HOST, SUPPLIER_PORT), SupplierHandler).serve_forever, daemon=True
    ).start()
    charge = {"till": "office", "sequence": 1, "supplier": "acme", "amount": 100}
    require_accepted(chain.send_to_store(1, "POST", "/v1/supplier-charges", charge))
    wait_for_charge(chain, "detail", "HTTP 429")
    chain.take_vm_snapshot(chain.list_nodes("hub-"))
    is_available.set()
    wait_for_charge(chain, "state", "done")


def revert_hubs(chain):
    """Start the hubs from the snapshot, without 'host trust'. CONTROL=1 only restarts them."""
    node_ids = chain.list_nodes("hub-")
    if IS_CONTROL:
        chain.run_command("cluster stop", *node_ids)
        chain.start_nodes(node_ids)
    else:
        chain.revert_to_vm_snapshot(node_ids)


def assert_single_execution(timeout_s=45):
    wait_until(lambda: len(executed_charges) > 1, timeout_s)
    assert_outcome(len(executed_charges) == 1, f"the supplier executed one charge {len(executed_charges)} times")
