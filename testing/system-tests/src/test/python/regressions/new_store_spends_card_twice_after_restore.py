"""Store 2 is opened, and first connects while the repository is down. A gift card of 500 pays there. The store is then
cut off, and the hubs are lost and restored. The same card is presented at store 1, while 'backup status' still
names store 2.

Expected (docs/backup.md, "Until each store that has ever connected has reset ... grants no card"): the second
payment is refused. CONTROL=1 lets store 2 connect before the outage.
"""

import time

from harness import IS_CONTROL, assert_outcome, require_accepted, require_precondition, run_scenario, wait_until

CODE = "CARD12345678"


def check_card_pays_once(chain):
    chain.create_item("tea", 100)
    chain.run_command("import gift-cards", chain.write_csv("code,balance", [(CODE, 500)]))
    repository, unmounted_path = chain.directory / "backup", chain.directory / "unmounted"
    addition = chain.start_command("store add", "--region", 1)
    require_precondition(
        wait_until(lambda: chain.send_to_hub("GET", "/v1/stores/2").is_accepted, 60, 0.05), "store 2 is not open"
    )
    if IS_CONTROL:
        addition.wait(120)
    time.sleep(3 if IS_CONTROL else 0.7)
    repository.rename(unmounted_path)
    require_precondition(addition.wait(120) == 0, "'store add' failed: " + addition.stderr.read())
    chain.refresh_nodes()
    chain.wait_for_mode(2, "connected")
    require_accepted(chain.post_sale(2, "tea", gift_card={"code": CODE, "amount": 500}))
    chain.cut_store(2)
    chain.destroy_nodes(chain.list_nodes("hub-"))
    unmounted_path.rename(repository)
    chain.run_command("cluster restore")
    chain.refresh_nodes()
    chain.wait_for_resets(1)
    time.sleep(2)
    missing_stores = chain.read_hub("/v1/backup")["shards"][0]["stores_awaiting_reset"]
    sale = chain.post_sale(1, "tea", gift_card={"code": CODE, "amount": 500})
    assert_outcome(
        not sale.is_accepted,
        f"the second payment of 500 got {sale.status}, while the hubs waited for the stores {missing_stores}",
    )


run_scenario(check_card_pays_once)
