"""Compares each item before a restore with its state after it and a needless repetition of the stock import.
"""
import time

from harness import (
    assert_outcome,
    post_line,
    read_store_item,
    require_accepted,
    run_scenario,
    wait_for_propagation,
    wait_for_settlement,
    wait_until,
)

# sku: (unlocated, operations before the import, rows by store, operations after the import)
CASES = {
    "equal": (0, [(1, "deliveries", 50)], {1: 50}, []),
    "above": (0, [(1, "deliveries", 50)], {1: 70}, [(1, "sales", 70)]),
    "below": (0, [(1, "deliveries", 50)], {1: 30}, [(1, "sales", 5)]),
    "zero": (0, [(1, "deliveries", 50)], {1: 0}, []),
    "sold": (100, [(1, "sales", 10)], {1: 40, 2: 50}, [(2, "sales", 3)]),
    "soldabove": (100, [(1, "sales", 10), (2, "sales", 20)], {1: 60, 2: 60}, []),
    "borrowed": (0, [(1, "deliveries", 50), (2, "sales", 20)], {1: 30, 2: 0}, []),
    "borrowedreverse": (0, [(2, "deliveries", 50), (1, "sales", 20)], {1: 0, 2: 30}, []),
    "both": (100, [(1, "deliveries", 50), (2, "deliveries", 20)], {1: 10, 2: 150}, [(1, "deliveries", 7)]),
    "counted": (0, [(1, "deliveries", 50)], {1: 60}, [(1, "counts", 55)]),
    "countedup": (100, [(1, "deliveries", 50)], {1: 40}, [(1, "counts", 50)]),
    # The control of countedup: its delivery is merged first.
    "countedupcontrol": (100, [], {1: 40}, [(1, "counts", 50)]),
    "plaincounted": (100, [], {1: 40}, [(1, "counts", 30)]),
}


def post_operations(chain, index):
    for step in range(2):
        for sku, case in CASES.items():
            for store, endpoint, quantity in case[index][step:][:1]:
                response = chain.post_operation(store, endpoint, lines=[{"sku": sku, "quantity": quantity}])
                if not response.is_accepted:
                    print("refused", sku, response, flush=True)
        for store in (1, 2):
            wait_for_settlement(chain, store)


def read_states(chain):
    states = {}
    for sku in CASES:
        item = chain.read_hub(f"/v1/items/{sku}")
        states[sku] = [item[field] for field in ("on_hand", "unlocated", "debt")]
        states[sku] += [read_store_item(chain, store, sku)["stock"] for store in (1, 2)]
    states["account"] = chain.read_hub("/v1/accounts/77")["balance"]
    states["compensations"] = len(chain.read_hub_list("/v1/compensations"))
    states["discrepancies"] = chain.read_hub_list("/v1/discrepancies")
    return states


def import_rows(chain):
    rows = [
        {"store": store, "sku": sku, "stock": stock} for sku, case in CASES.items() for store, stock in case[2].items()
    ]
    print(chain.send_to_hub("POST", "/v1/imports/stock", {"rows": rows}))
    print(chain.send_to_hub("POST", "/v1/imports/accounts", {"rows": [{"account": "77", "points": 100}]}), flush=True)


def run_test(chain):
    rows = [{"sku": sku, "name": sku, "unit": "each", "stock": case[0]} for sku, case in CASES.items()]
    require_accepted(chain.send_to_hub("POST", "/v1/imports/products", {"rows": rows}))
    wait_for_propagation(chain)
    post_line(chain, 1, "deliveries", "countedupcontrol", 50)
    chain.wait_for_merge(1)
    require_accepted(chain.post_operation(1, "accounts", account="77"))
    require_accepted(chain.post_operation(1, "sales", lines=[], account="77", earn_points=100))
    post_operations(chain, 1)
    import_rows(chain)
    time.sleep(2)
    post_operations(chain, 3)
    expected = read_states(chain)
    print(expected, flush=True)
    differences = []
    for attempt in (1, 2):
        chain.restore_hubs()
        wait_until(lambda: all(map(chain.is_ready, chain.list_nodes("hub-"))))
        import_rows(chain)
        chain.wait_for_resets()
        time.sleep(4)
        differences.append(
            {key: (expected[key], state) for key, state in read_states(chain).items() if state != expected[key]}
        )
        print(
            attempt,
            "audit",
            chain.run_command("audit", check=False).returncode,
            differences[-1],
            flush=True,
        )
    assert_outcome(not any(differences), f"(expected, actual) after each restore: {differences}")


run_scenario(run_test, store_count=2)
