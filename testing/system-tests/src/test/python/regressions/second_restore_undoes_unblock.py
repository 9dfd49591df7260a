"""Store 2 has a block, and is cut off with a directive that the backup lacks. The hubs are restored, head office
unblocks the item (200), and the hubs are restored again before store 2 reconnects.

Expected: the item stays unblocked, because a restore loses no acknowledged write.
CONTROL=1 omits the second restore.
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
    for sku in ("tea", "rice"):
        chain.create_item(sku, 100)
    require_accepted(chain.send_to_hub("PUT", "/v1/items/tea", {"blocked": True}))
    repository, unmounted_path = chain.directory / "backup", chain.directory / "unmounted"
    repository.rename(unmounted_path)
    # The sale exceeds the slice of store 2, so it needs a grant.
    require_accepted(chain.post_sale(2, "rice", 70))
    chain.cut_store(2)
    chain.kill_nodes(chain.list_nodes("hub-"))
    unmounted_path.rename(repository)
    chain.run_command("cluster restore")
    chain.refresh_nodes()
    chain.wait_for_resets(1)
    require_accepted(chain.send_to_hub("PUT", "/v1/items/tea", {"blocked": False}))
    if not IS_CONTROL:
        chain.restore_hubs()
        chain.wait_for_resets(1)
    require_precondition(wait_until(lambda: not read_store_item(chain, 1, "tea")["blocked"]), "store 1 has the block")
    require_accepted(chain.post_sale(1, "tea"))
    chain.heal_store(2)
    chain.wait_for_resets()
    time.sleep(3)
    sale = chain.post_sale(1, "tea")
    is_blocked = chain.read_hub("/v1/items/tea")["blocked"]
    assert_outcome(
        sale.is_accepted and not is_blocked,
        f"the hub has blocked={is_blocked}, and a sale at store 1 got {sale.status} {sale.body.get('code')}",
    )


run_scenario(run_test, store_count=2)
