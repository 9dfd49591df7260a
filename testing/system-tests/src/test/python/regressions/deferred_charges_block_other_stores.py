"""Store 1 queues 10,500 supplier charges in a cut (limit: 50,000), and reconnects while the supplier answers 429. Its
link then flaps once, and fails in the recovery. The supplier recovers, and the connected store 2 sends one charge.
Expected (B4, P7): store 2's charge runs while store 1 is cut off.
CONTROL=1 queues 9,000 charges, which is below ActionBacklog.MAX_LOADED_COUNT.
"""

import http.server
import json
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import (
    BASE_PORT,
    HOST,
    IS_CONTROL,
    assert_outcome,
    cut_outbound_direction,
    require_accepted,
    require_precondition,
    run_scenario,
    wait_until,
)

CHARGE_COUNT = 9_000 if IS_CONTROL else 10_500
SUPPLIER_PORT = BASE_PORT + 127
TIMEOUT_S = 70
available_event, charge_counts = threading.Event(), Counter()


class SupplierHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        charge = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if available_event.is_set():
            charge_counts[charge["store"]] += 1
            self.send_response(200)
        else:
            self.send_response(429)
            self.send_header("Retry-After", "1")
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


def post_charge(chain, store):
    require_accepted(chain.post_operation(store, "supplier-charges", supplier="dairy", amount=5))


def check_other_store_charge(chain):
    chain.cut_store(1)
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda _: post_charge(chain, 1), range(CHARGE_COUNT)))
    chain.heal_store(1)
    chain.wait_for_mode(1, "connected")
    chain.wait_for_merge(1)
    chain.run_command("cluster shape", "--stores", 1, "--rtt-ms", 300, "--mbit", 100)
    chain.cut_store(1)
    chain.heal_store(1)
    is_live = wait_until(lambda: chain.read_mode(1) in ("recovery", "connected"), 60, 0.01)
    require_precondition(is_live, "store 1 is still partitioned")
    cut_outbound_direction(chain, 1)
    chain.cut_store(1)
    available_event.set()
    post_charge(chain, 2)
    has_run = wait_until(lambda: charge_counts[2], TIMEOUT_S)
    print(f"during the cut: {dict(charge_counts)}; store 2 is {chain.read_mode(2)}")
    chain.heal_store(1)
    wait_until(lambda: charge_counts[2], TIMEOUT_S)
    print(f"after the heal: {dict(charge_counts)}")
    assert_outcome(has_run, f"the charge of the connected store 2 was not sent within {TIMEOUT_S} s")


http.server.ThreadingHTTPServer.request_queue_size = 512
server = http.server.ThreadingHTTPServer((HOST, SUPPLIER_PORT), SupplierHandler)
threading.Thread(target=server.serve_forever, daemon=True).start()
options = ["--supplier-url", f"http://{HOST}:{SUPPLIER_PORT}/charges"]
run_scenario(check_other_store_charge, store_count=2, cluster_options=options)
