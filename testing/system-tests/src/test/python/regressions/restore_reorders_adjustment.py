"""A store counts an item while the upload of an adjustment takes 1.5 s. The adjustment is acknowledged, the repository
then fails, and the hubs are restored.

Expected: the balance from before the loss. CONTROL=1 keeps the repository available after that upload.
"""

import http.server
import tempfile
import threading
import time
from urllib.parse import parse_qs, unquote, urlparse

from harness import (
    BASE_PORT,
    HOST,
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_balance,
    require_accepted,
    run_scenario,
    wait_for_settlement,
)

S3_PORT = BASE_PORT + 127
objects = {}
delays_next_segment, has_delayed_segment, is_full = threading.Event(), threading.Event(), threading.Event()


class RepositoryHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def send_body(self, status, body=""):
        body = body if isinstance(body, bytes) else body.encode()
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def get_key(self):
        return unquote(urlparse(self.path).path).removeprefix("/bucket/")

    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        # The acknowledgement also waits for the record of the action, which is no part of the ledger.
        if is_full.is_set() and "/actions/" not in self.path:
            return self.send_body(507, "<Error><Code>InsufficientStorage</Code></Error>")
        if "/log/" in self.path and delays_next_segment.is_set():
            delays_next_segment.clear()
            has_delayed_segment.set()
            time.sleep(1.5)
            if not IS_CONTROL:
                is_full.set()
        if objects.setdefault(self.get_key(), body) is body:
            return self.send_body(200)
        self.send_body(412, "<Error><Code>PreconditionFailed</Code></Error>")

    def do_DELETE(self):
        objects.pop(self.get_key(), None)
        self.send_body(204)

    def do_GET(self):
        query = {name: values[0] for name, values in parse_qs(urlparse(self.path).query).items()}
        if "list-type" in query:
            keys = [
                key
                for key in sorted(objects)
                if key.startswith(query.get("prefix", "")) and key > query.get("start-after", "")
            ]
            contents = "".join(f"<Contents><Key>{key}</Key></Contents>" for key in keys)
            return self.send_body(
                200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{contents}</ListBucketResult>"
            )
        if self.get_key() in objects:
            return self.send_body(200, objects[self.get_key()])
        self.send_body(404, "<Error><Code>NoSuchKey</Code></Error>")


def run_test(chain):
    create_located_item(chain, "tea", {1: 10})
    wait_for_settlement(chain, 1)
    time.sleep(3)

    def count_during_upload():
        has_delayed_segment.wait()
        time.sleep(0.1)
        post_line(chain, 1, "counts", "tea", 60, corrects=None)

    counter = threading.Thread(target=count_during_upload)
    counter.start()
    delays_next_segment.set()
    body, headers = {"quantity": 50, "reason": "delivery"}, {"Idempotency-Key": "delivery-1"}
    require_accepted(chain.send_request("hub-1-1", "POST", "/v1/items/tea/adjustments", body, headers))
    counter.join()
    wait_for_settlement(chain, 1)
    balance_before = read_balance(chain, "tea")
    chain.kill_nodes(chain.list_nodes("hub-"))
    is_full.clear()
    chain.run_command("cluster restore")
    chain.refresh_nodes()
    chain.wait_for_resets()
    balance_after = read_balance(chain, "tea")
    print(f"balance before the loss: {balance_before}; after the restore: {balance_after}")
    assert_outcome(
        balance_after == balance_before, f"the restore changed the balance from {balance_before} to {balance_after}"
    )


server = http.server.ThreadingHTTPServer((HOST, S3_PORT), RepositoryHandler)
server.handle_error = lambda *_: None
threading.Thread(target=server.serve_forever, daemon=True).start()
credential_file = tempfile.NamedTemporaryFile("w", buffering=1)
credential_file.write("aws_access_key_id=mock\naws_secret_access_key=mock\n")
url = f"s3://bucket/chain?endpoint=http://{HOST}:{S3_PORT}"
run_scenario(run_test, cluster_options=("--backup-url", url, "--backup-credential-file", credential_file.name))
