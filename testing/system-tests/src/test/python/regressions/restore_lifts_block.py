"""An item is blocked while the repository is down, and the store applies the block. Then the hubs are restored.

Expected: the item stays blocked. docs/hub-api.md says of that 503 that "a block always has" taken effect.
CONTROL=1 restarts the hubs instead of restoring them.
"""

import time

from harness import IS_CONTROL, assert_outcome, read_store_item, require_precondition, run_scenario, wait_until


def run_test(chain):
    chain.create_item("tea", 100)
    repository, unmounted_path = chain.directory / "backup", chain.directory / "unmounted"
    repository.rename(unmounted_path)
    response = chain.send_request("hub-1-1", "PUT", "/v1/items/tea", {"blocked": True})
    require_precondition(response.body.get("code") == "backup_unavailable", f"expected 503, got {response}")
    require_precondition(wait_until(lambda: read_store_item(chain, 1, "tea")["blocked"]), "the store lacks the block")
    require_precondition(chain.post_sale(1, "tea").status == 409, "the store sells the blocked item")
    chain.kill_nodes(chain.list_nodes("hub-"))
    unmounted_path.rename(repository)
    if IS_CONTROL:
        chain.start_nodes(chain.list_nodes("hub-"))
    else:
        chain.run_command("cluster restore")
        chain.refresh_nodes()
    chain.wait_for_resets()
    time.sleep(3)
    sale = chain.post_sale(1, "tea")
    is_blocked = chain.read_hub("/v1/items/tea")["blocked"]
    assert_outcome(
        sale.status == 409, f"a sale of the blocked item got {sale.status}; the hub has blocked={is_blocked}"
    )


run_scenario(run_test)
