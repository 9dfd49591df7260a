"""N79: a bit flips in an event file of a store's node, after its last snapshot. The store then loses its other two
disks, and the operator follows 'Recover from one surviving disk'.

Expected: 'host promote' refuses the disk, or the store sells again. CONTROL=1 omits the flip.
"""

import contextlib
import http.client
import json
import time

from harness import HOST, IS_CONTROL, assert_outcome, require_precondition, run_scenario, wait_until

MARKER = b"receipt-with-a-flipped-bit"
LARGE_BASKET = [{"sku": "\N{EURO SIGN}" * 61 + f"{index:03}", "quantity": 1} for index in range(1000)]


def send_large_sales(chain, is_complete, sequence=None, timeout_s=150):
    """Send LARGE_BASKET until is_complete() is true.

    Each refusal adds about 190 KB to the Raft log and the event log. With a fixed sequence, only the Raft log grows.
    """
    headers = {"Authorization": f"Bearer {chain.till_tokens['1']}", "Content-Type": "application/json"}
    deadline = time.monotonic() + timeout_s
    while not is_complete():
        require_precondition(time.monotonic() < deadline, f"the large sales took more than {timeout_s} s")
        address = chain.nodes[chain.find_leader(1)]["url"].removeprefix("http://")
        connection = http.client.HTTPConnection(address, timeout=5)
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            for _ in range(10):
                body = {"till": "bulk", "sequence": sequence or next(chain.sequences), "lines": LARGE_BASKET}
                connection.request("POST", "/v1/sales", json.dumps(body, ensure_ascii=False).encode(), headers)
                connection.getresponse().read()


def force_snapshot(chain, node_id):
    def count_snapshots():
        return chain.read_log(node_id).count(f"{node_id} wrote snapshot")

    initial_count = count_snapshots()
    send_large_sales(chain, lambda: count_snapshots() > initial_count, sequence=next(chain.sequences))


def flip_marker_bit(state_directory):
    """Flip one bit of the first record that contains MARKER, and return whether there is such a record."""
    for path in state_directory.iterdir():
        if (offset := path.read_bytes().find(MARKER)) >= 0:
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(bytes([MARKER[0] ^ 1]))
            return True
    return False


def check_promotion(chain):
    chain.create_item("A", 10**9)
    survivor_id = chain.find_leader(1)
    lost_ids = sorted(set(chain.list_store_nodes(1)) - {survivor_id})
    state_directory = chain.get_data_directory(survivor_id) / "state"
    chain.record_sales(1, "A", 1, reference=MARKER.decode())
    chain.record_sales(1, "A", 150)
    chain.wait_for_merge(1)
    send_large_sales(chain, lambda: any(state_directory.glob("*.index")))
    force_snapshot(chain, survivor_id)
    if not IS_CONTROL:
        require_precondition(flip_marker_bit(state_directory), f"no state file of {survivor_id} contains {MARKER}")

    chain.cut_store(1)
    chain.record_sales(1, "A", 5)
    chain.destroy_nodes(lost_ids)
    chain.run_command("cluster stop", survivor_id)
    chain.heal_store(1)
    if chain.run_command("host promote", "--host", HOST, "--node", survivor_id, check=False).returncode:
        return
    chain.start_nodes([survivor_id])
    for node_id in lost_ids:
        chain.start_nodes([node_id])
        wait_until(lambda: chain.is_ready(node_id), 10)

    sale = chain.post_sale(1, "A", timeout_s=10)
    is_damage_logged = "replaces its damaged state" in chain.read_log(survivor_id)
    assert_outcome(
        sale.is_accepted,
        f"after a successful promotion, a sale got {sale.status} {sale.body.get('code')}, expected 201; "
        f"{survivor_id} logged damaged state: {is_damage_logged}",
    )


run_scenario(check_promotion)
