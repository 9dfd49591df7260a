#!/usr/bin/env python3
"""A till for one checkout, on the store's HTTP API alone. See docs/till-guide.md.

Reads the store's till token from ESCROW_TOKEN. For HTTPS, set SSL_CERT_FILE to the chain's ca.pem.
"""

import argparse
import http.client
import itertools
import json
import os
import sqlite3
import sys
import time
import urllib.error
import urllib.request
from dataclasses import dataclass
from typing import Any

Json = dict[str, Any]

ATTEMPT_TIMEOUT_S = 2.0  # A sale may wait 1 s for a borrow.
RETRY_DELAY_S = 0.05


@dataclass(frozen=True)
class Response:
    status: int
    body: Json

    @property
    def is_accepted(self) -> bool:
        return self.status in (201, 202)


class Store:
    """Sends each request to the store's nodes round-robin until one gives a final response."""

    def __init__(self, node_urls: list[str], token: str, timeout_s: float) -> None:
        self._node_urls = itertools.cycle(node_urls)
        self._node_url = next(self._node_urls)
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._timeout_s = timeout_s

    def post_request(self, path: str, body: Json) -> Response:
        deadline = time.monotonic() + self._timeout_s
        while (response := self.post_once(path, body)) is None:
            if time.monotonic() > deadline:
                raise TimeoutError(f"the outcome of sequence {body['sequence']} is unknown")
            time.sleep(RETRY_DELAY_S)
        return response

    def post_once(self, path: str, body: Json) -> Response | None:
        """Returns None, and moves to the next node, if the outcome is unknown."""
        request = urllib.request.Request(self._node_url + path, json.dumps(body).encode(), self._headers)
        try:
            try:
                reply = urllib.request.urlopen(request, timeout=ATTEMPT_TIMEOUT_S)
            except urllib.error.HTTPError as error_reply:
                reply = error_reply
            with reply:
                if reply.status != 429 and reply.status < 500:
                    return Response(reply.status, json.loads(reply.read() or "{}"))
        except (OSError, http.client.HTTPException):
            pass
        self._node_url = next(self._node_urls)
        return None


class Till:
    """Saves each write before it is sent, so that a crash neither loses it nor reuses its sequence."""

    def __init__(self, name: str, store: Store, journal_file: str) -> None:
        self._name = name
        self._store = store
        self._journal = sqlite3.connect(journal_file, isolation_level=None)
        self._journal.execute(
            "CREATE TABLE IF NOT EXISTS pending (sequence INTEGER PRIMARY KEY AUTOINCREMENT, path TEXT, fields TEXT)"
        )

    def submit_write(self, path: str, fields: Json) -> Response:
        cursor = self._journal.execute("INSERT INTO pending (path, fields) VALUES (?, ?)", (path, json.dumps(fields)))
        assert cursor.lastrowid is not None
        return self._send_write(cursor.lastrowid, path, fields)

    def resend_pending_writes(self) -> list[Response]:
        rows = self._journal.execute("SELECT sequence, path, fields FROM pending ORDER BY sequence").fetchall()
        return [self._send_write(sequence, path, json.loads(fields)) for sequence, path, fields in rows]

    def _send_write(self, sequence: int, path: str, fields: Json) -> Response:
        response = self._store.post_request(path, {"till": self._name, "sequence": sequence, **fields})
        # A rejected token says nothing about an earlier attempt, so the write stays pending.
        if response.status not in (401, 403):
            self._journal.execute("DELETE FROM pending WHERE sequence = ?", (sequence,))
        return response


def describe_response(response: Response) -> str:
    body = response.body
    if response.is_accepted:
        return f"{body['type']} {body['sequence']} accepted while {body['mode']}"
    short_lines = [
        f"{line['sku']} has {line['available']} of {line['requested']}" for line in body.get("short_lines", [])
    ]
    return f"{body['code']}: {', '.join(short_lines) or body['detail']}"


def run_checkout(store: Store, till: Till, arguments: argparse.Namespace) -> bool:
    sale: Json = {"lines": arguments.lines}
    if arguments.account:
        sale["account"] = arguments.account
    store.post_once("/v1/prefetch", sale)
    sale |= {"earn_points": arguments.earn, "redeem_points": arguments.redeem}

    response = till.submit_write("/v1/sales", sale)
    print(describe_response(response))
    if arguments.book_found_stock and response.body.get("code") == "insufficient_stock":
        found_lines = [
            {"sku": line["sku"], "quantity": line["requested"] - line["available"]}
            for line in response.body["short_lines"]
        ]
        print(describe_response(till.submit_write("/v1/deliveries", {"lines": found_lines, "reason": "found"})))
        response = till.submit_write("/v1/sales", sale)
        print(describe_response(response))
    if response.is_accepted and arguments.decline_payment:
        original = {"till": response.body["till"], "sequence": response.body["sequence"]}
        response = till.submit_write("/v1/voids", {"original": original})
        print(describe_response(response))
    return response.is_accepted


def parse_line(text: str) -> Json:
    sku, _, quantity = text.rpartition("=")
    return {"sku": sku, "quantity": int(quantity)}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", required=True, help="the URLs of the store's nodes, separated by commas")
    parser.add_argument("--till", required=True)
    parser.add_argument("--journal", required=True, help="the file that keeps this till's counter and pending writes")
    parser.add_argument("--timeout-s", type=float, default=10)
    parser.add_argument("--account")
    parser.add_argument("--earn", type=int, default=0)
    parser.add_argument("--redeem", type=int, default=0)
    parser.add_argument("--book-found-stock", action="store_true", help="the goods of a short line are in the basket")
    parser.add_argument("--decline-payment", action="store_true")
    parser.add_argument("lines", nargs="*", type=parse_line, metavar="SKU=QUANTITY")
    arguments = parser.parse_args()
    if "ESCROW_TOKEN" not in os.environ:
        parser.error("set ESCROW_TOKEN to the store's till token")

    store = Store(arguments.nodes.split(","), os.environ["ESCROW_TOKEN"], arguments.timeout_s)
    till = Till(arguments.till, store, arguments.journal)
    try:
        for response in till.resend_pending_writes():
            print("recovered:", describe_response(response))
        return 0 if not arguments.lines or run_checkout(store, till, arguments) else 1
    except TimeoutError as error:
        print(f"{error}; it is sent again at the next start", file=sys.stderr)
        return 1


if __name__ == "__main__":
    sys.exit(main())
