"""Stolen unlocated units stay in the balance after every store has counted, and a connected store sells them.

The product import has 100 units, of which 10 are stolen before the stores' first counts. Both stores then count
truthfully. Expected: a balance of 90, or an entry in GET /v1/recounts or /v1/discrepancies that tells the operator
of the remainder. CONTROL=1 imports the product with a stock of 0.
"""

from harness import IS_CONTROL, assert_outcome, import_product, post_line, read_balance, run_scenario
from merge_support import wait_for_merges


def check_balance_equals_shelves(chain):
    import_product(chain, "razor", 0 if IS_CONTROL else 100)
    for store, quantity in {1: 50, 2: 40}.items():
        post_line(chain, store, "counts", "razor", quantity, corrects=None)
    wait_for_merges(chain, 1, 2)

    balance = read_balance(chain, "razor")
    entries = chain.read_hub_list("/v1/recounts") + chain.read_hub_list("/v1/discrepancies")
    sale = chain.post_sale(1, "razor", 100)
    assert_outcome(
        balance == 90 or entries,
        f"the balance is {balance} after counts of 50 and 40, no list names the item, "
        f"and a sale of 100 gets {sale.status}; "
        "expected 90",
    )


run_scenario(check_balance_equals_shelves, store_count=2)
