"""An item was blocked and unblocked earlier. It is blocked again while the repository is down, and the store applies
that. The hubs are restored, and head office imports stock rows before the store reconnects.

Expected: the item stays blocked, as in restore_lifts_block.py. CONTROL=1 omits the import.
"""

import time

from harness import (
    IS_CONTROL,
    assert_outcome,
    read_store_item,
    require_accepted,
    require_precondition,
    run_scenario,
    wait_until,
)


def run_test(chain):
    for sku in ("tea", "rice", "salt", "milk"):
        chain.create_item(sku, 100)
    for is_blocked in (True, False):
        require_accepted(chain.send_to_hub("PUT", "/v1/items/tea", {"blocked": is_blocked}))
    time.sleep(3)
    repository, unmounted_path = chain.directory / "backup", chain.directory / "unmounted"
    repository.rename(unmounted_path)
    response = chain.send_request("hub-1-1", "PUT", "/v1/items/tea", {"blocked": True})
    require_precondition(response.body.get("code") == "backup_unavailable", f"expected 503, got {response}")
    require_precondition(wait_until(lambda: read_store_item(chain, 1, "tea")["blocked"]), "the store lacks the block")
    chain.cut_store(1)
    chain.kill_nodes(chain.list_nodes("hub-"))
    unmounted_path.rename(repository)
    chain.run_command("cluster restore")
    chain.refresh_nodes()
    if not IS_CONTROL:
        for sku in ("rice", "salt", "milk"):
            rows = [{"store": 1, "sku": sku, "stock": 10}]
            require_accepted(chain.send_to_hub("POST", "/v1/imports/stock", {"rows": rows}))
    chain.heal_store(1)
    chain.wait_for_resets()
    time.sleep(3)
    sale = chain.post_sale(1, "tea")
    is_blocked = chain.read_hub("/v1/items/tea")["blocked"]
    assert_outcome(
        sale.status == 409, f"a sale of the blocked item got {sale.status}; the hub has blocked={is_blocked}"
    )


run_scenario(run_test)
