"""examples/till.py books a sale twice if the reply is lost and the store is rebuilt while the till retries.

Expected: one sale in the ledger. CONTROL=1 restarts the store's nodes instead of rebuilding it.
"""

import http.server
import json
import os
import subprocess
import sys
import threading
from pathlib import Path

from harness import BASE_PORT, HOST, IS_CONTROL, assert_outcome, create_located_item
from harness import require_precondition, run_scenario

TILL_PATH = Path(__file__).resolve().parents[6] / "examples/till.py"
PROXY_PORT = BASE_PORT + 127  # The last port that KnownIssuesTest reserves.


def start_proxy(chain, is_applied, forwards_replies):
    """Forward the till's requests. Drop the replies to sales until forwards_replies is set."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            response = chain.send_request("store-1-1", self.command, self.path, json.loads(content or "null"))
            if self.path == "/v1/sales" and response.is_accepted:
                is_applied.set()
            if response.status and (self.path != "/v1/sales" or forwards_replies.is_set()):
                self.send_response_only(response.status)
                self.send_header("Content-Type", "application/json")
                self.end_headers()
                self.wfile.write(json.dumps(response.body).encode())

        do_GET = do_POST = forward_request

    server = http.server.ThreadingHTTPServer((HOST, PROXY_PORT), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def run_test(chain):
    create_located_item(chain, "milk", {1: 100})
    is_applied, forwards_replies = threading.Event(), threading.Event()
    start_proxy(chain, is_applied, forwards_replies)
    options = ["--nodes", f"http://{HOST}:{PROXY_PORT}", "--till", "7", "--timeout-s", "120"]
    till = subprocess.Popen(
        [sys.executable, TILL_PATH, *options, "--journal", chain.work_directory / "till.db", "milk=5"],
        env={**os.environ, "ESCROW_TOKEN": chain.till_tokens["1"]},
        stdout=subprocess.PIPE,
        text=True,
    )
    chain.processes.append(till)
    require_precondition(is_applied.wait(20), "the sale was not accepted")
    node_ids = chain.list_store_nodes(1)
    chain.kill_nodes(node_ids)
    forwards_replies.set()
    if IS_CONTROL:
        chain.start_nodes(node_ids)
    else:
        chain.run_command("store rebuild", "--store", 1, "--discard-data")
    output = till.communicate(timeout=150)[0]
    chain.wait_for_merge(1)
    history = chain.read_hub_list("/v1/stores/1/operations")
    sequences = [operation["sequence"] for operation in history if operation["till"] != "escrow:import"]
    assert_outcome(len(sequences) == 1, f"one checkout is in the ledger as sequences {sequences}; output: {output}")


run_scenario(run_test)
