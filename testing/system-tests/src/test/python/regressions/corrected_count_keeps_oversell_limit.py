"""A mistyped count that is corrected at once must not lift the item's oversell bound.

Trigger: four stores have 30 units each. Store 1 counts 3000 and corrects it to 30. Then stores 1 to
3 are cut off for 18 s,
and all sell until refused. With CONTROL=1 it counts only 30.
Promise: B9, G5, README ("by up to a third of its stock"), docs/stock.md (a correction undoes the count).
Expected: oversell_limit stays 40, and at most 160 units sell.
"""
import time
from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    require_precondition,
    run_scenario,
    wait_for_settlement,
)


def run_cuts(chain):
    create_located_item(chain, "TEA", dict.fromkeys((1, 2, 3, 4), 30))
    for quantity in [30] if IS_CONTROL else [3000, 30]:
        post_line(chain, 1, "counts", "TEA", quantity)
    wait_for_settlement(chain, 1)
    item = chain.read_hub("/v1/items/TEA")
    require_precondition(item["on_hand"] == 120, f"on_hand is {item['on_hand']}")
    chain.run_command("cluster cut", "--stores", "1-3")
    time.sleep(18)
    sold = 0
    for store in (4, 1, 2, 3):
        while chain.post_sale(store, "TEA").is_accepted:
            sold += 1
    assert_outcome(
        sold <= 160, f"oversell_limit is {item['oversell_limit']}; {sold} of 120 units sold, expected at most 160"
    )


run_scenario(run_cuts, store_count=4)
