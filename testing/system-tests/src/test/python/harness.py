"""A loopback chain with fault injection, and the assertions and entry point of every scenario."""

import contextlib
import csv
import http.client
import itertools
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import traceback
from dataclasses import dataclass
from collections import Counter
from pathlib import Path

ESCROW = os.environ.get("ESCROW", "./bin/escrow")
CURRENT_ESCROW = ESCROW
OLD_LIB_OPTIONS = ["--old-lib", os.environ["OLD_LIB"]] if "OLD_LIB" in os.environ else []
BASE_PORT = int(os.environ.get("BASE_PORT", "9000"))
HOST = "127.0.0.1"
COMMAND_TIMEOUT_S = 300
EXIT_CODES = {"PASS": 0, "FAIL": 1, "ERROR": 2}


class OutcomeError(Exception):
    """The product's outcome differs from the expected one: FAIL."""


class SetupError(Exception):
    """A precondition does not hold, so the outcome was not tested: ERROR."""


def assert_outcome(condition, message):
    if not condition:
        raise OutcomeError(message)


def require_precondition(condition, message):
    if not condition:
        raise SetupError(message)


def require_accepted(response):
    """Return the body of a 2xx response, and raise SetupError for any other status."""
    require_precondition(response.is_accepted, f"expected 2xx, got {response.status} {response.body}")
    return response.body


def wait_until(predicate, timeout_s=60, interval_s=0.2):
    """Return whether predicate() became true within timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() >= deadline:
            return False
        time.sleep(interval_s)
    return True


def read_thread_states(pid):
    """Return the state letters of proc_pid_stat(5) that the threads of pid have. The set is empty if pid is reaped."""
    states = set()
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread_directory in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                states.add((thread_directory / "stat").read_text().rpartition(")")[2].split()[0])
    return states


def set_termination_handler(handler):
    signal.signal(signal.SIGINT, handler)
    signal.signal(signal.SIGTERM, handler)


def raise_interrupt_once(signal_number, _frame):
    """A signal can arrive from both the parent and the process group. The second must not abort the cleanup."""
    set_termination_handler(signal.SIG_IGN)
    raise KeyboardInterrupt(f"received {signal.Signals(signal_number).name}")


@dataclass
class Response:
    """A status of 0 means a timeout or a connection error."""

    status: int
    body: dict

    @property
    def is_accepted(self):
        return 200 <= self.status < 300

    @property
    def is_final(self):
        return 0 < self.status < 500 and self.status not in (408, 429)


def get_identity(operation):
    return operation["till"], operation["sequence"]


class Chain:
    """A local cluster in a temporary directory. Its ports start at BASE_PORT."""

    def __init__(self):
        self.work_directory = Path(tempfile.mkdtemp(prefix="escrow-scenario-")).resolve()
        self.directory = self.work_directory / "chain"
        self.sequences = itertools.count(1)
        self.nodes = {}
        self.admin_token = None
        self.till_tokens = {}
        self.processes = []

    # Lifecycle and commands

    def start_cluster(self, store_count, shard_count, cluster_options):
        options = ["--stores", store_count, "--shards", shard_count, "--base-port", BASE_PORT, *cluster_options]
        self.run_command("cluster up", *options)
        self.refresh_nodes()

    def close(self):
        set_termination_handler(signal.SIG_IGN)
        for process in self.processes:
            process.kill()
            process.wait()
        if self.directory.exists():
            self.run_command("cluster down", check=False)
        shutil.rmtree(self.work_directory, ignore_errors=True)

    def start_command(self, command, *arguments):
        process = subprocess.Popen(
            [ESCROW, *command.split(), "--dir", self.directory, *map(str, arguments)],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        self.processes.append(process)
        return process

    def run_command(self, command, *arguments, check=True):
        """Return the CompletedProcess. If check is true, a nonzero exit code raises SetupError."""
        process = self.start_command(command, *arguments)
        try:
            stdout, stderr = process.communicate(timeout=COMMAND_TIMEOUT_S)
        except subprocess.TimeoutExpired as error:
            raise SetupError(str(error)) from error
        if check and process.returncode:
            raise SetupError(f"'escrow {command}' exited with {process.returncode}: {stderr or stdout}")
        if command == "init" and not process.returncode and "--strict-tills" not in arguments:
            self.clear_strict_tills()
        return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)

    def clear_strict_tills(self):
        """A scenario sends all of a store's writes with its till token, as a local cluster permits."""
        path = self.directory / "deployment.json"
        deployment = json.loads(path.read_text())
        deployment["settings"].pop("strict_tills", None)
        path.write_text(json.dumps(deployment))

    def refresh_nodes(self):
        status = json.loads(self.run_command("cluster status", "--json").stdout)
        self.nodes = {node["id"]: node for node in status["nodes"]}
        self.admin_token, self.till_tokens = status["admin_token"], status["till_tokens"]

    def list_nodes(self, prefix):
        return [node_id for node_id in self.nodes if node_id.startswith(prefix)]

    def list_store_nodes(self, store):
        return self.list_nodes(f"store-{store}-")

    def get_data_directory(self, node_id):
        return self.directory / "data" / node_id

    def write_csv(self, header, rows):
        """Return the path of a new CSV file with the comma-separated header and the rows."""
        path = self.work_directory / f"import-{next(self.sequences)}.csv"
        with path.open("w", newline="") as file:
            csv.writer(file).writerows(itertools.chain([header.split(",")], rows))
        return path

    # Requests

    def send_request(self, node_id, method, path, body=None, headers=None):
        node = self.nodes[node_id]
        token = self.till_tokens[str(node["store"])] if node["role"] == "store" else self.admin_token
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json", **(headers or {})}
        connection = http.client.HTTPConnection(node["url"].removeprefix("http://"), timeout=10)
        try:
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            content = response.read()
            return Response(response.status, json.loads(content) if content.startswith(b"{") else {})
        except (OSError, http.client.HTTPException) as error:
            return Response(0, {"code": type(error).__name__})
        finally:
            connection.close()

    def send_with_retry(self, node_ids, method, path, body=None, headers=None, timeout_s=20):
        """Try node_ids in rotation. Return the first final response, or the last one after timeout_s."""
        deadline = time.monotonic() + timeout_s
        for node_id in itertools.cycle(node_ids):
            response = self.send_request(node_id, method, path, body, headers)
            if response.is_final or time.monotonic() >= deadline:
                return response
            time.sleep(0.05)

    def send_to_hub(self, method, path, body=None, headers=None):
        return self.send_with_retry(self.list_nodes("hub-"), method, path, body, headers)

    def send_to_store(self, store, method, path, body=None, timeout_s=20):
        return self.send_with_retry(self.list_store_nodes(store), method, path, body, timeout_s=timeout_s)

    def read_hub(self, path):
        return require_accepted(self.send_to_hub("GET", path))

    def post_operation(self, store, endpoint, timeout_s=20, **fields):
        body = {"till": "1", "sequence": next(self.sequences), **fields}
        return self.send_to_store(store, "POST", f"/v1/{endpoint}", body, timeout_s)

    def post_sale(self, store, sku, quantity=1, **fields):
        return self.post_operation(store, "sales", lines=[{"sku": sku, "quantity": quantity}], **fields)

    def add_stock(self, sku, quantity):
        """Idempotent for each sku."""
        body = {"quantity": quantity, "reason": "test", "allocation": "even"}
        headers = {"Idempotency-Key": f"adjustment-{sku}"}
        require_accepted(self.send_to_hub("POST", f"/v1/items/{sku}/adjustments", body, headers))

    def create_item(self, sku, stock, **fields):
        require_accepted(self.send_to_hub("PUT", f"/v1/items/{sku}", {"name": sku, **fields}))
        self.add_stock(sku, stock)

    # State

    def read_mode(self, store):
        return self.send_to_store(store, "GET", "/v1/status").body.get("mode")

    def find_leader(self, store):
        for _ in range(100):
            for node_id in self.list_store_nodes(store):
                if self.send_request(node_id, "GET", "/v1/status").body.get("is_leader"):
                    return node_id
            time.sleep(0.2)
        raise SetupError(f"store {store} has no leader")

    def wait_for_mode(self, store, mode):
        require_precondition(wait_until(lambda: self.read_mode(store) == mode), f"store {store} is not {mode}")

    def wait_for_merge(self, store):
        """Wait until all three hubs have merged and archived the store's current position."""
        position = require_accepted(self.send_request(self.find_leader(store), "GET", "/v1/status"))["position"]

        def is_merged(hub):
            progress = self.send_request(f"hub-{hub}-1", "GET", f"/v1/stores/{store}").body
            return min(progress.get("merged_position", -1), progress.get("archived_position", -1)) >= position

        is_complete = wait_until(lambda: all(map(is_merged, (1, 2, 3))))
        require_precondition(is_complete, f"store {store} is not merged through position {position}")

    # Faults

    def cut_store(self, store):
        self.run_command("cluster cut", "--stores", store)
        self.wait_for_mode(store, "partitioned")

    def heal_store(self, store):
        self.run_command("cluster heal", "--stores", store)

    def signal_nodes(self, node_ids, signal_number):
        for node_id in node_ids:
            require_precondition(self.nodes[node_id]["pid"], f"{node_id} is not running")
            os.kill(self.nodes[node_id]["pid"], signal_number)

    def wait_for_thread_states(self, node_ids, expected_states):
        """A signal takes effect only after a thread's current disk write or fsync."""
        pids = [self.nodes[node_id]["pid"] for node_id in node_ids]
        is_complete = wait_until(lambda: all(read_thread_states(pid) <= expected_states for pid in pids), 60, 0.01)
        require_precondition(is_complete, f"the threads of {node_ids} are not in the states {expected_states}")

    def kill_nodes(self, node_ids):
        self.signal_nodes(node_ids, signal.SIGKILL)
        time.sleep(0.5)
        self.wait_for_thread_states(node_ids, {"Z", "X"})

    @contextlib.contextmanager
    def pause_nodes(self, node_ids):
        """No file of the nodes changes within the context."""
        self.signal_nodes(node_ids, signal.SIGSTOP)
        try:
            self.wait_for_thread_states(node_ids, {"T"})
            yield
        finally:
            self.signal_nodes(node_ids, signal.SIGCONT)

    def start_nodes(self, node_ids, check=True):
        self.run_command("cluster start", *node_ids, check=check)
        self.refresh_nodes()

    def destroy_nodes(self, node_ids):
        """Kill the nodes and delete their data directories."""
        self.kill_nodes(node_ids)
        for node_id in node_ids:
            shutil.rmtree(self.get_data_directory(node_id))

    # Runbooks of docs/operations.md. Update them when that file changes.

    def restore_hubs(self):
        """Destroy all hubs, and restore them from the repository."""
        self.destroy_nodes(self.list_nodes("hub-"))
        self.run_command("cluster restore")
        self.refresh_nodes()

    def wait_for_resets(self, *stores):
        """Wait until the stores, by default all, have reconnected to the restored hubs and are merged."""
        stores = stores or [int(store) for store in self.till_tokens]

        def have_reset():
            shards = self.send_to_hub("GET", "/v1/backup").body.get("shards")
            return shards and all(set(stores).isdisjoint(shard["stores_awaiting_reset"]) for shard in shards)

        assert_outcome(wait_until(have_reset), f"the restored hubs still wait for some of the stores {stores}")
        for store in stores:
            self.wait_for_mode(store, "connected")
            self.wait_for_merge(store)

    def move_hubs(self, options=("--moved",)):
        """Follow 'Move a whole store or all hubs'. CONTROL=1 only restarts the hubs."""
        node_ids = self.list_nodes("hub-")
        self.run_command("cluster stop", *node_ids)
        if not IS_CONTROL:
            for node_id in node_ids:
                data_directory = self.get_data_directory(node_id)
                copy = shutil.copytree(data_directory, self.work_directory / node_id)
                shutil.rmtree(data_directory)
                copy.rename(data_directory)
            self.run_command("host trust", "--host", HOST, "--node", ",".join(node_ids), *options)
        self.start_nodes(node_ids)
        wait_until(lambda: all(map(self.is_ready, node_ids)))

    def copy_hubs(self):
        """Follow 'Copy the hubs', and wait until every store is connected again."""
        for hub in (1, 2):
            node_ids = self.list_nodes(f"hub-{hub}-")
            self.run_command("cluster stop", *node_ids)
            for node_id in node_ids:
                shutil.copytree(self.get_data_directory(node_id), self.work_directory / "copy" / node_id)
            self.start_nodes(node_ids)
            self.run_command("host wait", "--host", HOST, "--node", ",".join(node_ids))
        for store in self.till_tokens:
            self.wait_for_mode(store, "connected")

    def restore_hub_copy(self):
        """Destroy all hubs of a chain with --no-backup, and follow step 1 of 'Restore from an old copy'."""
        self.destroy_nodes(self.list_nodes("hub-"))
        node_ids = self.list_nodes("hub-1-") + self.list_nodes("hub-2-")
        for node_id in node_ids:
            shutil.copytree(self.work_directory / "copy" / node_id, self.get_data_directory(node_id))
        self.run_command("host trust", "--host", HOST, "--node", ",".join(node_ids))
        self.run_command("host migrate", "--host", HOST, *OLD_LIB_OPTIONS)
        self.start_nodes(self.list_nodes("hub-"))

    def upgrade_cluster(self, *options):
        """Stop the cluster with the release in ESCROW, and start it with this build."""
        global ESCROW
        self.run_command("cluster down")
        ESCROW = CURRENT_ESCROW
        self.run_command("cluster up", *OLD_LIB_OPTIONS, *options)
        self.refresh_nodes()

    def read_log(self, node_id):
        return (self.directory / "logs" / f"{node_id}.log").read_text(errors="replace")

    def record_sales(self, store, sku, sale_count, **fields):
        """Return the receipts of sale_count sales of one unit. A refusal raises SetupError."""
        return [require_accepted(self.post_sale(store, sku, **fields)) for _ in range(sale_count)]

    def is_ready(self, node_id):
        return self.send_request(node_id, "GET", "/readyz").is_accepted

    def assert_recorded_once(self, store, receipts, allow_unmerged=False, timeout_s=60):
        """Assert that each receipt has one ledger entry within timeout_s.

        With allow_unmerged, it may instead be in GET /v1/unmerged-operations, from which an operator can recover it.
        """

        def count_entries():
            counts = self.count_ledger_entries(store)
            if allow_unmerged:
                counts |= Counter(self.list_unmerged_identities(store))
            return [counts[get_identity(receipt)] for receipt in receipts]

        wait_until(lambda: all(count_entries()), timeout_s, interval_s=1)
        entry_counts = count_entries()
        searched_lists = "the ledger and the unmerged list" if allow_unmerged else "the ledger"
        assert_outcome(
            set(entry_counts) == {1},
            f"of {len(receipts)} sales that store {store} acknowledged, {entry_counts.count(0)} are missing from "
            f"{searched_lists}, and {sum(count > 1 for count in entry_counts)} are duplicated",
        )

    def take_vm_snapshot(self, node_ids):
        """Copy the data directories while the nodes are paused."""
        with self.pause_nodes(node_ids):
            for node_id in node_ids:
                shutil.copytree(self.get_data_directory(node_id), self.work_directory / "vm-snapshot" / node_id)

    def revert_to_vm_snapshot(self, node_ids):
        """Emulate a block-level rollback: file contents revert, while inodes and raft-marker do not change."""
        self.kill_nodes(node_ids)
        for node_id in node_ids:
            source, target = self.work_directory / "vm-snapshot" / node_id, self.get_data_directory(node_id)
            for path in list(target.rglob("*")):
                if path.is_file() and not (source / path.relative_to(target)).exists():
                    path.unlink()
            for path in source.rglob("*"):
                if path.is_file() and path.name != "raft-marker":
                    target_path = target / path.relative_to(source)
                    target_path.parent.mkdir(parents=True, exist_ok=True)
                    target_path.write_bytes(path.read_bytes())
        self.start_nodes(node_ids)

    def count_ledger_entries(self, store):
        """Return the number of ledger entries for each (till, sequence)."""
        return Counter(map(get_identity, self.read_hub_list(f"/v1/stores/{store}/operations")))

    def list_unmerged_identities(self, store):
        """Return each (till, sequence) on the first page of GET /v1/unmerged-operations at any node of the store."""
        return {
            get_identity(operation)
            for node_id in self.list_store_nodes(store)
            for operation in self.send_request(node_id, "GET", "/v1/unmerged-operations").body.get("operations", [])
        }

    def read_hub_list(self, path):
        """Return the entries of all pages. The last segment of path names the list field."""
        field = path.rpartition("/")[2].replace("-", "_")
        entries, cursor = [], ""
        while True:
            page = self.read_hub(f"{path}?limit=5000{cursor}")
            entries += page[field]
            if page["next"] is None:
                return entries
            cursor = f"&after={page['next']}"

    def issue_gift_card(self, store, amount):
        return require_accepted(self.post_operation(store, "gift-cards", amount=amount))["code"]

    def import_accounts(self, accounts, points, home_store):
        rows = ((account, points, home_store) for account in accounts)
        self.run_command("import accounts", self.write_csv("account,points,home_store", rows))


IS_CONTROL = os.environ.get("CONTROL") == "1"


def create_located_item(chain, sku, stock_by_store):
    """Create an item whose whole balance is in stock records."""
    import_product(chain, sku)
    import_stock(chain, sku, stock_by_store)


def cut_outbound_direction(chain, store):
    """Do what `cluster cut --direction outbound` does, but return within milliseconds of the cut."""
    path = chain.directory / "proxy.json"
    config = json.loads(path.read_text())
    config["conditions"]["cuts"].append({"side": [f"store-{store}"], "peers": [], "direction": "OUTBOUND"})
    path.write_text(json.dumps(config))
    with socket.create_connection((HOST, config["control_port"]), 60) as connection:
        require_precondition(connection.recv(1) == b"\x01", "the proxy rejected proxy.json")


def import_product(chain, sku, stock=0):
    rows = [{"sku": sku, "name": sku, "unit": "each", "stock": stock}]
    require_accepted(chain.send_to_hub("POST", "/v1/imports/products", {"rows": rows}))
    wait_for_propagation(chain)


def import_stock(chain, sku, stock_by_store):
    rows = [{"store": store, "sku": sku, "stock": stock} for store, stock in stock_by_store.items()]
    require_accepted(chain.send_to_hub("POST", "/v1/imports/stock", {"rows": rows}))
    wait_for_propagation(chain)


def wait_for_propagation(chain):
    is_complete = wait_until(lambda: chain.read_hub("/v1/propagation")["lagging_store_count"] == 0)
    require_precondition(is_complete, "lagging_store_count of GET /v1/propagation stays above 0")


def post_line(chain, store, endpoint, sku, quantity, **fields):
    """Return the receipt of an operation with one line. A refusal raises SetupError."""
    return require_accepted(chain.post_operation(store, endpoint, lines=[{"sku": sku, "quantity": quantity}], **fields))


def read_balance(chain, sku):
    item = chain.read_hub(f"/v1/items/{sku}")
    return item["on_hand"] - item["debt"] - item.get("shortfall", 0)


def read_store_item(chain, store, sku):
    return require_accepted(chain.send_to_store(store, "GET", f"/v1/items/{sku}"))


def reconnect_store(chain, store):
    chain.heal_store(store)
    chain.wait_for_mode(store, "connected")
    wait_for_settlement(chain, store)


def wait_for_settlement(chain, store):
    """Wait until the store's log is merged, and the adjustments and grants that follow from it are applied."""
    chain.wait_for_merge(store)
    time.sleep(2)
    wait_for_propagation(chain)


def is_listed_for_recount(chain, store, sku):
    return any((entry["store"], entry["sku"]) == (store, sku) for entry in chain.read_hub_list("/v1/recounts"))


def sell_goods_in_hand(chain, store, sku, quantity, expected_found_quantity):
    receipt = post_line(chain, store, "sales", sku, quantity, goods_in_hand=True)
    found_quantity = sum(line["quantity"] for line in receipt["found_lines"])
    require_precondition(
        found_quantity == expected_found_quantity,
        f"the sale found {found_quantity} units, expected {expected_found_quantity}",
    )
    return receipt


def void_sale(chain, receipt):
    original = {"till": receipt["till"], "sequence": receipt["sequence"]}
    return require_accepted(chain.post_operation(receipt["store"], "voids", original=original))


def run_scenario(scenario, store_count=1, shard_count=1, cluster_options=()):
    """Call scenario(chain) on a new chain, print the result as the last line, and exit with its EXIT_CODES value."""
    set_termination_handler(raise_interrupt_once)
    result, detail = "PASS", ""
    try:
        with contextlib.closing(Chain()) as chain:
            chain.start_cluster(store_count, shard_count, cluster_options)
            scenario(chain)
    except OutcomeError as error:
        result, detail = "FAIL", str(error)
    except (Exception, KeyboardInterrupt) as error:
        traceback.print_exc()
        result, detail = "ERROR", f"{type(error).__name__}: {error}"
    print(result, *detail.split(), flush=True)
    os._exit(EXIT_CODES[result])  # Does not join threads that still retry requests.
