"""Store 1 oversells in a cut. All hubs are then moved, with no external action pending, and the cut heals.
Promise: the webhook gets a notice of each compensation.
Expected: the notice of the overrun is sent. No ledger can have sent it before.
CONTROL=1 only restarts the hubs.
"""

import http.server
import threading
import time

from harness import (
    BASE_PORT,
    HOST,
    assert_outcome,
    create_located_item,
    post_line,
    reconnect_store,
    require_accepted,
    require_precondition,
    run_scenario,
    wait_until,
)

WEBHOOK_PORT = BASE_PORT + 127  # The last port that KnownIssuesTest reserves.
notices = []


class WebhookHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        notices.append(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response_only(204)
        self.end_headers()


def run_test(chain):
    threading.Thread(
        target=http.server.HTTPServer((HOST, WEBHOOK_PORT), WebhookHandler).serve_forever, daemon=True
    ).start()
    create_located_item(chain, "tea", {1: 30})
    time.sleep(2)
    chain.cut_store(1)
    post_line(chain, 1, "sales", "tea", 30)
    adjustment = {"quantity": -5, "reason": "loss"}
    require_accepted(chain.send_to_hub("POST", "/v1/items/tea/adjustments", adjustment, {"Idempotency-Key": "loss"}))
    chain.move_hubs()
    chain.wait_for_mode(2, "connected")
    time.sleep(15)
    reconnect_store(chain, 1)
    require_precondition(wait_until(lambda: chain.read_hub_list("/v1/compensations")), "there is no compensation")
    wait_until(lambda: notices, 15)
    assert_outcome(len(notices) == 1, f"got {len(notices)} notices: {chain.read_hub_list('/v1/external-actions')}")


run_scenario(run_test, store_count=2, cluster_options=("--webhook-url", f"http://{HOST}:{WEBHOOK_PORT}/notices"))
