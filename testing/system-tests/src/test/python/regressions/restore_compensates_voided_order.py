"""An order that a store accepted in a cut, and then voided, must get no compensation after a restore.

While the repository is down, store 2 accepts an order of 6 in a cut, reconnects, and voids it. The hubs are restored.
Store 1 then books a delivery of 50 by mistake, sells 20 while connected, and voids the delivery.
Promise: docs/stock.md (an overrun is charged up to the sales in a cut, "less their voids").
Expected: no compensation, as with CONTROL=1, which sends an ordinary sale instead of the order.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_store_item,
    require_precondition,
    run_scenario,
    void_sale,
    wait_for_settlement,
    wait_until,
)


def check_compensations(chain):
    create_located_item(chain, "milk", {1: 6, 2: 6})
    has_slice = wait_until(lambda: read_store_item(chain, 2, "milk")["slice_if_cut"] >= 6)
    require_precondition(has_slice, "store 2 has no slice of 6")
    repository, unmounted_path = chain.directory / "backup", chain.directory / "unmounted"
    repository.rename(unmounted_path)
    chain.cut_store(2)
    receipt = post_line(chain, 2, "sales", "milk", 6, order=not IS_CONTROL)
    chain.heal_store(2)
    chain.wait_for_mode(2, "connected")
    void_sale(chain, receipt)
    chain.kill_nodes(chain.list_nodes("hub-"))
    unmounted_path.rename(repository)
    chain.run_command("cluster restore")
    chain.refresh_nodes()
    chain.wait_for_resets()

    delivery = post_line(chain, 1, "deliveries", "milk", 50)
    post_line(chain, 1, "sales", "milk", 20)
    wait_for_settlement(chain, 1)
    void_sale(chain, delivery)
    wait_for_settlement(chain, 1)
    actual = [(entry["sku"], entry["store"], entry["quantity"]) for entry in chain.read_hub_list("/v1/compensations")]
    assert_outcome(not actual, f"the compensations are {actual}, expected none")


run_scenario(check_compensations, store_count=2)
