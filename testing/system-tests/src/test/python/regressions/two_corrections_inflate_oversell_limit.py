"""In one cut, store 1 mistypes a count and corrects it, sells one unit, and again mistypes and corrects a count.
After the heal, store 2 is cut off, and both stores sell what they can.
Expected (G5, B9, docs/stock.md "Mistyped counts"): oversell_limit remains a third of the 96 units, and bounds the debt.
CONTROL=1 mistypes only the first count.
"""

import time

from harness import (
    IS_CONTROL,
    assert_outcome,
    create_located_item,
    post_line,
    read_store_item,
    reconnect_store,
    run_scenario,
)

SKU = "milk"
RECLAIM_DELAY_S = 18


def check_oversell_limit(chain):
    create_located_item(chain, SKU, {1: 6, 2: 90})
    expected_limit = chain.read_hub(f"/v1/items/{SKU}")["oversell_limit"]
    chain.cut_store(1)
    post_line(chain, 1, "counts", SKU, 666)
    post_line(chain, 1, "counts", SKU, 6)
    post_line(chain, 1, "sales", SKU, 1)
    post_line(chain, 1, "counts", SKU, 5 if IS_CONTROL else 555)
    post_line(chain, 1, "counts", SKU, 5)
    reconnect_store(chain, 1)
    item = chain.read_hub(f"/v1/items/{SKU}")
    chain.cut_store(2)
    post_line(chain, 2, "sales", SKU, read_store_item(chain, 2, SKU)["slice_if_cut"])
    time.sleep(RECLAIM_DELAY_S)
    while chain.post_sale(1, SKU).is_accepted:
        pass
    reconnect_store(chain, 2)
    debt = chain.read_hub(f"/v1/items/{SKU}")["debt"]
    assert_outcome(
        max(item["oversell_limit"], debt) <= expected_limit,
        f"oversell_limit is {item['oversell_limit']} for {item['on_hand']} units, expected {expected_limit}; "
        f"{debt} units were oversold",
    )


run_scenario(check_oversell_limit, store_count=2)
