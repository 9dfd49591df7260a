"""A cut-off store acknowledges a count, and is lost. Its last disk has a flipped bit in the count's event and one in
an earlier Raft entry, so the count has no outcome. The operator has its receipt, and confirms it.

Expected for tea: a count of 18 beside an open order of 5 leaves 13.
Expected for rice: a count of 35, a sale of 3, and a correction of that count to 12 leave 9.
CONTROL=1 leaves the disk intact.
"""

import shutil
import time

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_balance,
    require_precondition,
    run_scenario,
    wait_for_settlement,
)


def flip_bit(paths, marker):
    paths = [path for path in paths if path.is_file() and marker in path.read_bytes()]
    require_precondition(paths, f"no file contains {marker}")
    for path in paths:
        path.write_bytes(path.read_bytes().replace(marker, bytes([marker[0] ^ 1]) + marker[1:]))


def run_test(chain):
    for sku in ("tea", "rice"):
        create_located_item(chain, sku, {1: 20})
    post_line(chain, 1, "sales", "tea", 5, order=True)
    receipt = post_line(chain, 1, "counts", "rice", 35, corrects=None)
    post_line(chain, 1, "sales", "rice", 3, reference="EARLIER-SALE")
    wait_for_settlement(chain, 1)
    chain.cut_store(1)
    original = {"till": receipt["till"], "sequence": receipt["sequence"]}
    receipts = [
        post_line(chain, 1, "counts", "tea", 18, corrects=None, reference="LOST-COUNT"),
        post_line(chain, 1, "counts", "rice", 12, corrects=original, reference="LOST-COUNT"),
    ]
    time.sleep(2)
    leader = chain.find_leader(1)
    chain.kill_nodes(chain.list_store_nodes(1))
    disk = shutil.copytree(chain.get_data_directory(leader), chain.work_directory / "found" / leader)
    for node_id in chain.list_store_nodes(1):
        shutil.rmtree(chain.get_data_directory(node_id))
    if not IS_CONTROL:
        flip_bit((disk / "raft-log").iterdir(), b"EARLIER-SALE")
        flip_bit([path for path in disk.rglob("*") if path.parent.name != "raft-log"], b"LOST-COUNT")
    chain.heal_store(1)
    print(chain.run_command("store rebuild", "--store", 1, "--from", disk, check=False).stdout)
    chain.refresh_nodes()
    chain.wait_for_mode(1, "connected")
    if not IS_CONTROL:
        decisions = [f"--confirm={receipt['till']}/{receipt['sequence']}" for receipt in receipts]
        print(chain.run_command("store salvage", "--store", 1, *decisions).stdout)
    wait_for_settlement(chain, 1)
    balances = [read_balance(chain, sku) for sku in ("tea", "rice")]
    audit_exit_code = chain.run_command("audit", check=False).returncode
    assert_outcome(
        balances == [13, 9], f"the balances are {balances}, expected [13, 9]; the audit exits with {audit_exit_code}"
    )


run_scenario(run_test)
