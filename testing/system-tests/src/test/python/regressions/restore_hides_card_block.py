"""Store 2 borrows and spends a gift card while the repository is down, and is cut off. The hubs are restored, and
store 1 blocks the card. Store 2 reconnects, and later voids its sale, which refunds the card.

Expected: connected store 2 refuses a payment with the blocked card.
CONTROL=1 restarts the hubs instead of restoring them.
"""

import time

from harness import IS_CONTROL, assert_outcome, reconnect_store, require_accepted, run_scenario, void_sale


def run_test(chain):
    chain.create_item("tea", 100)
    code = chain.issue_gift_card(1, 500)
    scopes = ["--scopes", "read,till,gift_cards"]
    desk_token = chain.run_command("credentials add-token", "--store", "1", *scopes, "desk").stdout.strip()
    time.sleep(2)
    repository, unmounted_path = chain.directory / "backup", chain.directory / "unmounted"
    repository.rename(unmounted_path)
    payment = {"gift_card": {"code": code, "amount": 500}}
    receipt = require_accepted(chain.post_sale(2, "tea", **payment))
    chain.cut_store(2)
    chain.kill_nodes(chain.list_nodes("hub-"))
    unmounted_path.rename(repository)
    if IS_CONTROL:
        chain.start_nodes(chain.list_nodes("hub-"))
    else:
        chain.run_command("cluster restore")
        chain.refresh_nodes()
    chain.wait_for_resets(1)
    chain.till_tokens["1"] = desk_token
    block = require_accepted(chain.post_operation(1, "gift-card-blocks", code=code))
    reconnect_store(chain, 2)
    chain.wait_for_resets()
    time.sleep(5)
    void_sale(chain, receipt)
    sale = chain.post_sale(2, "tea", **payment)
    assert_outcome(
        sale.body.get("code") == "gift_card_blocked",
        f"after a block in mode {block['mode']}, a payment of 500 got {sale.status} in mode {sale.body.get('mode')}",
    )


run_scenario(run_test, store_count=2)
