"""A sale that was voided, or covered by a booked transfer, hides another store's later loss, so a connected chain
oversells. 0.4.0 refuses.

Trigger: store 1 has 10 units. Store 2 sells 10, and voids the sale. All 10 are then stolen, and store 1 counts 0.
For the second item, store 2 sells 5, the stores book their transfer, and store 1 loses its other 5 and counts 0.
Expected: the balance is 0, and a sale is refused. CONTROL=1 leaves store 2's sales, the void and the transfer out.
"""

from harness import IS_CONTROL, assert_outcome, create_located_item, post_line, read_balance, run_scenario, void_sale
from merge_support import wait_for_merges


def check_losses(chain, is_control=IS_CONTROL, prefix=""):
    voided, transferred = skus = f"{prefix}voided", f"{prefix}transferred"
    for sku in skus:
        create_located_item(chain, sku, {1: 10, 2: 0})
    if not is_control:
        sale = post_line(chain, 2, "sales", voided, 10)
        post_line(chain, 2, "sales", transferred, 5)
        wait_for_merges(chain, 2)
        void_sale(chain, sale)
        post_line(chain, 1, "write-offs", transferred, 5, reason="transfer")
        post_line(chain, 2, "deliveries", transferred, 5, reason="transfer")
    wait_for_merges(chain, 1, 2)
    for sku in skus:
        post_line(chain, 1, "counts", sku, 0, corrects=None)
    wait_for_merges(chain, 1, 2)
    results = {sku: (read_balance(chain, sku), chain.post_sale(1, sku, 5).status) for sku in skus}
    assert_outcome(
        all(balance == 0 and status != 201 for balance, status in results.values()),
        f"all shelves and records are 0; (balance, status of a connected sale of 5): {results}",
    )


if __name__ == "__main__":
    run_scenario(check_losses, store_count=2)
