"""A count that follows sales and a delivery is not a correction, so its loss must lower the balance.

Trigger: 100 unlocated units. Store 1 counts 40, receives 12, sells 12, and counts 10. With
CONTROL=1 it sells 11 and counts 11.
Promise: S5; docs/stock.md (a count corrects another only if "the record has not changed").
Expected: the loss of 30 lowers the balance, and unlocated stays 60.
"""
from harness import IS_CONTROL, assert_outcome, import_product, post_line, run_scenario, wait_for_settlement


def run_counts(chain):
    import_product(chain, "TEA", 100)
    for endpoint, quantity in (
        ("counts", 40),
        ("deliveries", 12),
        ("sales", 12 - IS_CONTROL),
        ("counts", 10 + IS_CONTROL),
    ):
        post_line(chain, 1, endpoint, "TEA", quantity)
        wait_for_settlement(chain, 1)
    item = chain.read_hub("/v1/items/TEA")
    assert_outcome(
        item["unlocated"] == 60,
        f"on_hand {item['on_hand']}, unlocated {item['unlocated']}; expected {70 + IS_CONTROL} and 60",
    )


run_scenario(run_counts)
