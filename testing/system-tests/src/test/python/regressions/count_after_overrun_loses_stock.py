"""A cut-off store sells more than its stock record, and then counts its shelf correctly.

The store has a record of 18 but 38 units on its shelf. In a cut it sells 24, from its record
and its margin, and counts the remaining 14. Either the 6 oversold units have a compensation, which the counted units
repay (on_hand 8), or the count shows that nothing was oversold (on_hand 14).

With CONTROL=1, the store counts after the heal.
"""

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    is_listed_for_recount,
    post_line,
    read_store_item,
    reconnect_store,
    require_precondition,
    run_scenario,
    wait_for_settlement,
    wait_until,
)


def run_count_after_overrun(chain):
    create_located_item(chain, "milk", {1: 18})
    require_precondition(wait_until(lambda: read_store_item(chain, 1, "milk")["slice_if_cut"] == 24), "no margin of 6")
    chain.cut_store(1)
    post_line(chain, 1, "sales", "milk", 24)
    if IS_CONTROL:
        reconnect_store(chain, 1)
    post_line(chain, 1, "counts", "milk", 14)
    reconnect_store(chain, 1)
    item = chain.read_hub("/v1/items/milk")
    compensated_quantity = sum(row["quantity"] for row in chain.read_hub_list("/v1/compensations"))
    is_listed = is_listed_for_recount(chain, 1, "milk")
    post_line(chain, 1, "counts", "milk", 14)
    wait_for_settlement(chain, 1)
    sale = chain.post_sale(1, "milk", 14)
    assert_outcome(
        item["on_hand"] + compensated_quantity == 14,
        f"14 units were counted, but on_hand is {item['on_hand']}, unlocated {item['unlocated']}, and "
        f"{compensated_quantity} units are compensated; listed for a recount: {is_listed}; after a recount, a sale "
        f"of 14 gets {sale.status} {sale.body.get('short_lines')}; the audit exits with "
        f"{chain.run_command('audit', check=False).returncode}",
    )


run_scenario(run_count_after_overrun)
