"""Store 1 takes a gift card's whole value while the repository is down, and is cut off. The hubs are lost and restored.

Expected: store 2 refuses a payment with the card.
CONTROL=1 restarts the hubs instead of restoring them.
"""

import time

from harness import IS_CONTROL, assert_outcome, require_precondition, run_scenario


def run_test(chain):
    chain.create_item("tea", 100)
    payment = {"code": "CARD12345678", "amount": 500}
    chain.run_command("import gift-cards", chain.write_csv("code,balance", [(payment["code"], payment["amount"])]))
    time.sleep(2)
    repository, unmounted_path = chain.directory / "backup", chain.directory / "unmounted"
    repository.rename(unmounted_path)
    first_sale = chain.post_sale(1, "tea", gift_card=payment)
    require_precondition(first_sale.status == 201, f"the first payment got {first_sale}")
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
    second_sale = chain.post_sale(2, "tea", gift_card=payment)
    assert_outcome(second_sale.status == 409, f"the second payment of the card's whole value got {second_sale.status}")


run_scenario(run_test, store_count=2)
