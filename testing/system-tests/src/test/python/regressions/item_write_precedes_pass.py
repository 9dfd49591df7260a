"""An unblocking PUT and an adjustment each queue a pass, which grants slices.
Expected (docs/hub-api.md): when the write answers within 3 s, a connected store has those slices.
CONTROL=1 also waits for GET /v1/propagation.
"""

import time

from harness import IS_CONTROL, assert_outcome, require_accepted, run_scenario, wait_for_propagation

WRITE_TIMEOUT_S = 3


def read_slice(chain, sku):
    item = require_accepted(chain.send_to_store(1, "GET", f"/v1/items/{sku}"))
    return item["slice"], item["slice_if_cut"]


def list_late_grants(chain, sku, method, path, body):
    start_time = time.monotonic()
    require_accepted(chain.send_to_hub(method, path, body, {"Idempotency-Key": sku}))
    is_timed_out = time.monotonic() - start_time >= WRITE_TIMEOUT_S
    if IS_CONTROL or is_timed_out:
        wait_for_propagation(chain)
    first_slice = read_slice(chain, sku)
    wait_for_propagation(chain)
    final_slice = read_slice(chain, sku)
    return [] if first_slice == final_slice else [(method, path, first_slice, final_slice)]


def check_item_writes(chain):
    late_grants = []
    for sku in ("tea", "rice", "salt"):
        path = f"/v1/items/{sku}"
        require_accepted(chain.send_to_hub("PUT", path, {"name": sku, "blocked": True}))
        rows = [{"store": store, "sku": sku, "stock": 2 * store} for store in (1, 2)]
        require_accepted(chain.send_to_hub("POST", "/v1/imports/stock", {"rows": rows}))
        wait_for_propagation(chain)
        late_grants += list_late_grants(chain, sku, "PUT", path, {"blocked": False})
        late_grants += list_late_grants(
            chain, sku, "POST", f"{path}/adjustments", {"quantity": 300, "reason": "launch"}
        )
    assert_outcome(not late_grants, f"(slice, slice_if_cut) changed after the answers: {late_grants}")


run_scenario(check_item_writes, store_count=2)
