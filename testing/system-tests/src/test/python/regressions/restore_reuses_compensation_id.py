"""An overrun of item A at store 2 is compensated. The hubs are restored while store 2 is partitioned. Store 1 then has
a new overrun, of item B.

Expected: the two notices have different compensation ids, idempotency keys and feed ids. CONTROL=1 omits the
restore.
"""

import http.server
import json
import threading

from harness import (
    BASE_PORT,
    HOST,
    IS_CONTROL,
    assert_outcome,
    post_line,
    require_accepted,
    require_precondition,
    run_scenario,
    wait_until,
)

WEBHOOK_PORT = BASE_PORT + 127  # The last port that KnownIssuesTest reserves.
identifiers_by_sku = {}


class WebhookHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        notice = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        identifiers_by_sku[notice["sku"]] = {"id": notice["id"], "idempotency key": self.headers["Idempotency-Key"]}
        self.send_response_only(204)
        self.send_header("Connection", "close")
        self.end_headers()


def remove_stock(chain, sku):
    body = {"quantity": -20, "reason": "spoiled"}
    return chain.send_to_hub("POST", f"/v1/items/{sku}/adjustments", body, {"Idempotency-Key": f"spoiled-{sku}"})


def cause_overrun(chain, store, sku):
    """Return the identifiers of the overrun's compensation."""
    post_line(chain, store, "deliveries", sku, 10)
    chain.wait_for_merge(store)
    chain.cut_store(store)
    require_accepted(chain.post_sale(store, sku, 3))
    require_accepted(remove_stock(chain, sku))
    chain.heal_store(store)
    require_precondition(wait_until(lambda: sku in identifiers_by_sku), f"no notice for {sku} arrived")
    entries = chain.read_hub("/v1/feed?sources=hub")["entries"]
    (feed_id,) = (entry["id"] for entry in entries if entry["type"] == "compensation" and entry["data"]["sku"] == sku)
    return {**identifiers_by_sku[sku], "feed id": feed_id}


def check_ids_are_unique(chain):
    webhook = http.server.ThreadingHTTPServer((HOST, WEBHOOK_PORT), WebhookHandler)
    threading.Thread(target=webhook.serve_forever, daemon=True).start()
    for sku in ("A", "B"):
        chain.create_item(sku, 10)
    first = cause_overrun(chain, 2, "A")
    chain.cut_store(2)
    if not IS_CONTROL:
        chain.restore_hubs()
        chain.wait_for_resets(1)
    chain.wait_for_mode(1, "connected")
    second = cause_overrun(chain, 1, "B")
    shared = dict(first.items() & second.items())
    assert_outcome(not shared, f"the compensations of A at store 2 and of B at store 1 share {shared}")


run_scenario(
    check_ids_are_unique, store_count=2, cluster_options=("--webhook-url", f"http://{HOST}:{WEBHOOK_PORT}/notices")
)
