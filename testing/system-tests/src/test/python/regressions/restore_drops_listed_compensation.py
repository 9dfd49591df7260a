"""With the repository down, an overrun is compensated and read. The store then receives goods, and the hubs are
restored.

Expected: the overrun has one compensation before and after the restore (P5). CONTROL=1 omits the delivery.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_store_item,
    require_precondition,
    run_scenario,
    wait_until,
)


def run_test(chain):
    create_located_item(chain, "milk", {1: 18})
    require_precondition(wait_until(lambda: read_store_item(chain, 1, "milk")["slice_if_cut"] == 24), "no margin of 6")
    repository, unmounted_path = chain.directory / "backup", chain.directory / "unmounted"
    repository.rename(unmounted_path)
    chain.cut_store(1)
    post_line(chain, 1, "sales", "milk", 24)
    chain.heal_store(1)
    assert_outcome(wait_until(lambda: chain.read_hub_list("/v1/compensations")), "no compensation within 60 s")
    chain.wait_for_mode(1, "connected")
    if not IS_CONTROL:
        post_line(chain, 1, "deliveries", "milk", 10)
    chain.destroy_nodes(chain.list_nodes("hub-"))
    unmounted_path.rename(repository)
    chain.run_command("cluster restore")
    chain.refresh_nodes()
    chain.wait_for_resets()
    wait_until(lambda: chain.read_hub_list("/v1/compensations"), 20)
    quantities = [row["quantity"] for row in chain.read_hub_list("/v1/compensations")]
    assert_outcome(quantities == [6], f"after the restore, the compensations are {quantities}, expected [6]")


run_scenario(run_test)
