"""After a lost reply, a first import says that it skipped its rows and that the hubs are unchanged.

Expected: the report does not claim that. CONTROL=1 forwards the first reply.
"""

import http.server
import json
import subprocess
import threading

from harness import BASE_PORT, ESCROW, HOST, IS_CONTROL, assert_outcome, read_balance, require_precondition
from harness import run_scenario

PROXY_PORT = BASE_PORT + 127  # The last port that KnownIssuesTest reserves.


def start_proxy(chain):
    has_dropped_reply = threading.Event()

    class Handler(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            response = chain.send_to_hub(self.command, self.path, json.loads(content or "null"))
            if self.command == "POST" and not IS_CONTROL and not has_dropped_reply.is_set():
                has_dropped_reply.set()
                return
            self.send_response_only(response.status)
            self.end_headers()
            self.wfile.write(json.dumps(response.body).encode())

        do_GET = do_POST = forward_request

    server = http.server.ThreadingHTTPServer((HOST, PROXY_PORT), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def run_test(chain):
    start_proxy(chain)
    file = chain.write_csv("sku,name,unit,stock", [("milk", "Milk", "each", 24)])
    command = [ESCROW, "import", "products", f"--url=http://{HOST}:{PROXY_PORT}", f"--token={chain.admin_token}", file]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    require_precondition(read_balance(chain, "milk") == 24, "the row was not applied")
    assert_outcome("the values at the hubs are unchanged" not in output, f"24 units were added, but: {output}")


run_scenario(run_test)
