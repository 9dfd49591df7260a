"""A find's deferred cancellation is not retried if the store that held the units has released them during its cut.

The chain has 10 unlocated units, 5 in each slice. Store 2's outbound link fails. Store 1 sells all 10 with
goods_in_hand: store 2 applies the recall, but its release is lost, so 5 are found. After the heal the find must be
cancelled, and the balance be 0 (S13; docs/stock.md: "If cut-off stores hold the units, it does so when those
reconnect").

With CONTROL=1, the link fails in both directions, so the recall does not reach store 2.
"""

import json
import socket

from harness import (
    HOST,
    IS_CONTROL,
    assert_outcome,
    import_product,
    read_balance,
    reconnect_store,
    require_precondition,
    run_scenario,
    sell_goods_in_hand,
    wait_until,
)


def cut_link(chain, store, direction):
    """Do what `cluster cut` does, but return at once, within the store's lease."""
    path = chain.directory / "proxy.json"
    config = json.loads(path.read_text())
    config["conditions"]["cuts"] = [{"side": [f"store-{store}"], "peers": [], "direction": direction}]
    path.write_text(json.dumps(config))
    with socket.create_connection((HOST, config["control_port"]), 60) as connection:
        require_precondition(connection.recv(1) == b"\x01", "the proxy rejected proxy.json")


def run_find_during_cut(chain):
    import_product(chain, "kettle", 10)
    cut_link(chain, 2, "BOTH" if IS_CONTROL else "OUTBOUND")
    sell_goods_in_hand(chain, 1, "kettle", 10, 5)
    is_expired = wait_until(lambda: chain.read_hub("/v1/stores/2")["mode"] == "partitioned")
    require_precondition(is_expired, "the session of store 2 did not expire")
    reconnect_store(chain, 2)
    wait_until(lambda: read_balance(chain, "kettle") == 0)
    balance = read_balance(chain, "kettle")
    sale = chain.post_sale(2, "kettle", 5)
    assert_outcome(
        balance == 0 and not sale.is_accepted,
        f"all 10 units are sold, but the balance is {balance} 60 s after the heal; a sale of 5 more got {sale.status}",
    )


run_scenario(run_find_during_cut, store_count=2)
