"""Store 1 blocks a lost gift card while the repository is down, and repeats the request until it is acknowledged.
The repository returns only if that has not happened within 5 s. At the acknowledgement it fails again, store 1 is cut
off, and the hubs are lost and restored.

Expected: connected store 2 refuses a payment with the card.
CONTROL=1 restarts the hubs instead of restoring them.
"""

import time

from harness import IS_CONTROL, assert_outcome, require_precondition, run_scenario


def run_test(chain):
    chain.create_item("tea", 100)
    code = "CARD12345678"
    chain.run_command("import gift-cards", chain.write_csv("code,balance", [(code, 500)]))
    scopes = ["--scopes", "read,till,gift_cards"]
    desk_token = chain.run_command("credentials add-token", "--store", "1", *scopes, "desk").stdout.strip()
    chain.till_tokens["1"] = desk_token
    time.sleep(2)
    repository, unmounted_path = chain.directory / "backup", chain.directory / "unmounted"
    repository.rename(unmounted_path)
    body = {"till": "desk", "sequence": 1, "code": code}
    block = chain.send_to_store(1, "POST", "/v1/gift-card-blocks", body, timeout_s=5)
    if block.body.get("code") == "outcome_unknown":
        unmounted_path.rename(repository)
        block = chain.send_to_store(1, "POST", "/v1/gift-card-blocks", body, timeout_s=60)
        repository.rename(unmounted_path)
    assert_outcome(block.status == 201, f"the block got {block}, expected 201")
    require_precondition(block.body["mode"] != "partitioned", "the block was recorded in a cut")
    chain.cut_store(1)
    chain.kill_nodes(chain.list_nodes("hub-"))
    unmounted_path.rename(repository)
    if IS_CONTROL:
        chain.start_nodes(chain.list_nodes("hub-"))
    else:
        chain.run_command("cluster restore")
        chain.refresh_nodes()
    chain.wait_for_resets(2)
    time.sleep(2)
    sale = chain.post_sale(2, "tea", gift_card={"code": code, "amount": 500})
    assert_outcome(
        sale.body.get("code") == "gift_card_blocked",
        f"a payment of 500 with the blocked card got {sale.status} in the mode {sale.body.get('mode')}",
    )


run_scenario(run_test, store_count=2)
