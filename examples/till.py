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
import urllib.parse
import urllib.request
import uuid
from dataclasses import dataclass, replace
from typing import Any

Json = dict[str, Any]

ATTEMPT_TIMEOUT_S = 2.0  # A sale may wait 1 s for a borrow.
RETRY_DELAY_S = 0.05
# An earlier attempt had the same result. A rejected token or a wrong URL, by contrast, says nothing about it.
FINAL_STATUSES = (201, 202, 400, 409, 410, 413, 422)
SKIPPED_SEQUENCE_COUNT = 100  # Covers the requests of a lost journal that may be in flight.
# The path and the reason of each value of --stock.
STOCK_OPERATIONS = {
    "delivery": ("/v1/deliveries", None),
    "write-off": ("/v1/write-offs", None),
    "transfer-in": ("/v1/deliveries", "transfer"),
    "transfer-out": ("/v1/write-offs", "transfer"),
    "count": ("/v1/counts", None),
}


@dataclass(frozen=True)
class Response:
    status: int
    body: Json
    is_first_attempt: bool = True

    @property
    def is_accepted(self) -> bool:
        return self.status in (201, 202)


NOT_SENT = Response(0, {})


class UnknownOutcomeError(TimeoutError):
    def __init__(self, sequence: int, cause: str) -> None:
        super().__init__(f"the outcome of sequence {sequence} is unknown ({cause}); it is sent again at the next start")


class RejectedRetryError(UnknownOutcomeError):
    """The store answers, but rejects the token or the URL of a write that an earlier attempt may have applied."""


class Store:
    """Tries the store's nodes round-robin until one gives a final response, and stays with the leader."""

    def __init__(self, node_urls: list[str], token: str, timeout_s: float) -> None:
        self._node_count = len(set(node_urls))
        self._node_urls = itertools.cycle(node_urls)
        self._node_url = next(self._node_urls)
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._timeout_s = timeout_s

    def send_request(self, path: str, body: Json | None = None) -> Response:
        """Sends a POST of `body`, or a GET if it is None."""
        deadline = time.monotonic() + self._timeout_s
        is_first_attempt = True
        # One node may lack a rotated token, or have a wrong URL. For a read, 404 is a result.
        rejection_statuses = (401, 403) if body is None else (401, 403, 404)
        rejections: dict[str, Response] = {}
        unreachable_urls = set()
        while True:
            node_url = self._node_url
            unreachable_urls.discard(node_url)
            if (response := self.send_once(path, body)) is None:
                is_first_attempt = False
            elif response is NOT_SENT:
                unreachable_urls.add(node_url)
            elif response.status not in rejection_statuses:
                return replace(response, is_first_attempt=is_first_attempt)
            else:
                rejections[node_url] = response
                if self._node_url == node_url:
                    self._node_url = next(self._node_urls)
            is_expired = time.monotonic() > deadline
            are_others_unreachable = len(unreachable_urls | rejections.keys()) == self._node_count
            if 2 * len(rejections) > self._node_count and (are_others_unreachable or is_expired):
                return replace(next(iter(rejections.values())), is_first_attempt=is_first_attempt)
            if is_expired:
                if body is None:
                    raise TimeoutError(f"no node answered GET {path}")
                raise UnknownOutcomeError(body["sequence"], "no node answered")
            time.sleep(RETRY_DELAY_S)

    def send_once(self, path: str, body: Json | None) -> Response | None:
        """Returns NOT_SENT, or None if the outcome is unknown, and then moves to the next node."""
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self._node_url + path, data, self._headers)
        try:
            try:
                reply = urllib.request.urlopen(request, timeout=ATTEMPT_TIMEOUT_S)
            except urllib.error.HTTPError as error_reply:
                reply = error_reply
            except urllib.error.URLError:
                # urllib wraps only the errors from before the request was sent whole.
                self._node_url = next(self._node_urls)
                return NOT_SENT
            with reply:
                if reply.status not in (408, 429) and reply.status < 500:
                    if "Forwarded-To" in reply.headers:
                        # This node does not lead, perhaps because it is slow.
                        self._node_url = next(self._node_urls)
                    if "json" in reply.headers.get_content_type() or reply.status in FINAL_STATUSES:
                        return Response(reply.status, json.loads(reply.read() or "{}"))
                    return Response(reply.status, {"code": f"HTTP {reply.status}", "detail": request.full_url})
        except (OSError, http.client.HTTPException, json.JSONDecodeError):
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
        # The name is saved, since it may differ at the next start. The unique reference makes a reused sequence a
        # conflict, where an equal basket would get the earlier sale's receipt.
        fields = {"till": self._name, "reference": str(uuid.uuid4()), **fields}
        return self._send_write(self._save_write(None, path, fields), path, fields, is_new=True)

    def resend_pending_writes(self) -> bool:
        """Prints each outcome, and returns whether all are known. A rejected write blocks no other."""
        rows = self._journal.execute("SELECT sequence, path, fields FROM pending ORDER BY sequence").fetchall()
        is_complete = True
        for sequence, path, fields in rows:
            try:
                response = self._send_write(sequence, path, json.loads(fields), is_new=False)
                print("recovered:", describe_response(response))
            except RejectedRetryError as error:
                print(error, file=sys.stderr)
                is_complete = False
        return is_complete

    def _save_write(self, sequence: int | None, path: str, fields: Json) -> int:
        """Returns the write's sequence, which is the next one if `sequence` is None."""
        cursor = self._journal.execute("INSERT INTO pending VALUES (?, ?, ?)", (sequence, path, json.dumps(fields)))
        assert cursor.lastrowid is not None
        return cursor.lastrowid

    def _send_write(self, sequence: int, path: str, fields: Json, is_new: bool) -> Response:
        """Continues after the store's last sequence if the journal was lost, or is an old copy."""
        body: Json = {"till": self._name, "sequence": sequence, **fields}
        response = self._store.send_request(path, body)
        is_conflict = response.body.get("code") == "idempotency_conflict"
        if is_conflict or (is_new and response.status == 410):
            till = self._store.send_request("/v1/tills/" + urllib.parse.quote(body["till"], safe=""))
            (last_saved,) = self._journal.execute("SELECT seq FROM sqlite_sequence").fetchone()
            new_sequence = max(last_saved, till.body.get("last_sequence") or 0) + SKIPPED_SEQUENCE_COUNT
            with self._journal:
                self._journal.execute("BEGIN")
                self._journal.execute("DELETE FROM pending WHERE sequence = ?", (sequence,))
                if not (is_conflict or response.is_first_attempt):
                    # An unanswered attempt may have been applied before the 410, so only later writes are renumbered.
                    self._journal.execute("UPDATE sqlite_sequence SET seq = ?", (new_sequence,))
                    return response
                sequence = self._save_write(new_sequence, path, fields)
            response = self._store.send_request(path, {**body, "sequence": sequence})
        if not (is_new and response.is_first_attempt):
            if response.body.get("code") == "upgrade_incomplete":
                response = self._cancel_write(path, {**body, "sequence": sequence}) or response
            if response.status not in FINAL_STATUSES:
                raise RejectedRetryError(sequence, describe_response(response))
        self._journal.execute("DELETE FROM pending WHERE sequence = ?", (sequence,))
        return response

    def _cancel_write(self, path: str, body: Json) -> Response | None:
        """Voids a write that a stalled node could still apply after the upgrade. Returns its outcome if that fails."""
        original = {"till": body["till"], "sequence": body["sequence"]}
        void = self.submit_write("/v1/voids", {"original": original})
        return None if void.is_accepted else self._store.send_request(path, body)


def describe_response(response: Response) -> str:
    body = response.body
    if response.is_accepted:
        found_lines = [f", found {line['quantity']} of {line['sku']}" for line in body.get("found_lines", [])]
        return f"{body['type']} {body['sequence']} accepted while {body['mode']}{''.join(found_lines)}"
    short_lines = [
        f"{line['sku']} has {line['available']} of {line['requested']}" for line in body.get("short_lines", [])
    ]
    cause = f" ({body['cause']})" if "cause" in body else ""
    return f"{body['code']}{cause}: {', '.join(short_lines) or body['detail']}"


def submit_and_print(till: Till, path: str, **fields: Any) -> Response:
    """Omits the `fields` that are None."""
    response = till.submit_write(path, {name: value for name, value in fields.items() if value is not None})
    print(describe_response(response))
    return response


def run_checkout(store: Store, till: Till, arguments: argparse.Namespace) -> Response:
    sale: Json = {"lines": arguments.lines}
    if arguments.account:
        sale["account"] = arguments.account
    store.send_once("/v1/prefetch", sale)
    sale |= {"earn_points": arguments.earn, "redeem_points": arguments.redeem, "gift_card": arguments.gift_card}

    response = submit_and_print(till, "/v1/sales", **sale, goods_in_hand=arguments.goods_in_hand)
    if response.body.get("code") == "upgrade_incomplete":
        response = submit_and_print(till, "/v1/sales", **sale)
    elif response.body.get("cause") == "borrow_timeout":
        response = submit_and_print(till, "/v1/sales", **sale, goods_in_hand=arguments.goods_in_hand)
    if response.is_accepted and arguments.decline_payment:
        original = {"till": response.body["till"], "sequence": response.body["sequence"]}
        response = submit_and_print(till, "/v1/voids", original=original)
    return response


def run_operation(store: Store, till: Till, arguments: argparse.Namespace) -> Response:
    if arguments.return_of:
        return submit_and_print(
            till,
            "/v1/returns",
            lines=arguments.lines,
            original=arguments.return_of,
            account=arguments.account,
            reverse_points=arguments.earn,
            restore_points=arguments.redeem,
            gift_card=arguments.gift_card,
        )
    if arguments.stock:
        path, reason = STOCK_OPERATIONS[arguments.stock]
        correction = {"corrects": arguments.corrects, "infer_corrections": False} if arguments.stock == "count" else {}
        return submit_and_print(till, path, lines=arguments.lines, reason=reason, **correction)
    if arguments.void:
        return submit_and_print(till, "/v1/voids", original=arguments.void)
    return run_checkout(store, till, arguments)


def print_item(store: Store, sku: str) -> bool:
    """Returns whether the store has the item."""
    response = store.send_request("/v1/items/" + urllib.parse.quote(sku, safe=""))
    fields = [f"{name} {json.dumps(response.body.get(name))}" for name in ("stock", "slice", "slice_if_cut")]
    fields += ["blocked"] if response.body.get("blocked") else []
    print(f"{sku}: {', '.join(fields)}" if response.status == 200 else describe_response(response))
    return response.status == 200


def parse_line(text: str) -> Json:
    sku, _, quantity = text.rpartition("=")
    return {"sku": sku, "quantity": int(quantity)}


def parse_gift_card(text: str) -> Json:
    code, amount = text.split("=")
    return {"code": code, "amount": int(amount)}


def parse_identity(text: str) -> Json:
    till, sequence = text.rsplit("/", 1)
    return {"till": till, "sequence": int(sequence)}


def parse_original(text: str) -> Json:
    store, identity = text.split("/", 1)
    return {"store": int(store), **parse_identity(identity)}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", required=True, help="the URLs of the store's nodes, separated by commas")
    parser.add_argument("--till", required=True)
    parser.add_argument("--journal", required=True, help="the file that keeps this till's counter and pending writes")
    parser.add_argument("--timeout-s", type=float, default=10)
    parser.add_argument("--account")
    parser.add_argument("--earn", type=int, help="the points that the sale earns, or that the return deducts")
    parser.add_argument("--redeem", type=int, help="the points that the sale redeems, or that the return refunds")
    parser.add_argument("--gift-card", type=parse_gift_card, metavar="CODE=AMOUNT", help="the payment, or its refund")
    parser.add_argument(
        "--goods-in-hand", "--book-found-stock", action="store_const", const=True, help="the customer holds the goods"
    )
    operation = parser.add_mutually_exclusive_group()
    operation.add_argument("--decline-payment", action="store_true", help="void the sale")
    operation.add_argument("--return-of", type=parse_original, metavar="STORE/TILL/SEQUENCE", help="book a return")
    operation.add_argument("--stock", choices=STOCK_OPERATIONS, help="book this instead of a sale")
    operation.add_argument("--void", type=parse_identity, metavar="TILL/SEQUENCE", help="undo that operation")
    parser.add_argument("--corrects", type=parse_identity, metavar="TILL/SEQUENCE", help="the mistyped count")
    parser.add_argument("--show-item", metavar="SKU", help="print the item's record and slices at the end")
    parser.add_argument("lines", nargs="*", type=parse_line, metavar="SKU=QUANTITY")
    arguments = parser.parse_args()
    if arguments.corrects and arguments.stock != "count":
        parser.error("--corrects requires --stock count")
    if "ESCROW_TOKEN" not in os.environ:
        parser.error("set ESCROW_TOKEN to the store's till token")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    store = Store(arguments.nodes.split(","), os.environ["ESCROW_TOKEN"], arguments.timeout_s)
    till = Till(arguments.till, store, arguments.journal)
    has_operation = any(vars(arguments)[name] for name in ("lines", "return_of", "void", "gift_card", "earn", "redeem"))
    try:
        if not till.resend_pending_writes() and not (has_operation or arguments.show_item):
            return 1
        if has_operation and not run_operation(store, till, arguments).is_accepted:
            return 1
        return 0 if not arguments.show_item or print_item(store, arguments.show_item) else 1
    except TimeoutError as error:
        print(error, file=sys.stderr)
        return 1


if __name__ == "__main__":
    sys.exit(main())
