"""A write-off of 220 at a store with 20 must not take the 200 units of the other stores, connected or cut off.

A mistyped write-off within the record is accepted, and its void must restore every figure.
"""

from harness import (
    assert_outcome,
    import_product,
    post_line,
    read_store_item,
    reconnect_store,
    run_scenario,
    void_sale,
    wait_for_settlement,
)


def post_write_off(chain, store, sku, quantity):
    response = chain.post_operation(store, "write-offs", lines=[{"sku": sku, "quantity": quantity}])
    return response.status, [line["available"] for line in response.body.get("short_lines", [])]


def check_write_offs(chain):
    import_product(chain, "eggs")
    import_product(chain, "tea", 30)
    for store, quantity in ((1, 20), (2, 100), (3, 100)):
        post_line(chain, store, "deliveries", "eggs", quantity)
        wait_for_settlement(chain, store)

    results = [post_write_off(chain, 1, "eggs", quantity) for quantity in (220, 21)]
    results += [post_write_off(chain, 2, "tea", quantity) for quantity in (25, 6)]
    chain.cut_store(1)
    results.append(post_write_off(chain, 1, "eggs", 21))
    expected = [(409, [20]), (409, [20]), (201, []), (409, [5]), (409, [20])]
    assert_outcome(results == expected, f"the write-offs got {results}, expected {expected}")

    mistyped = post_line(chain, 1, "write-offs", "eggs", 20)
    post_line(chain, 1, "sales", "eggs", 12, goods_in_hand=True)
    void_sale(chain, mistyped)
    reconnect_store(chain, 1)
    item = chain.read_hub("/v1/items/eggs")
    actual = (item["on_hand"], item["unlocated"], read_store_item(chain, 1, "eggs")["stock"])
    assert_outcome(actual == (208, 0, 8), f"on_hand, unlocated and stock are {actual}, expected (208, 0, 8)")
    audit = chain.run_command("audit", check=False)
    assert_outcome(audit.returncode == 0, audit.stdout + audit.stderr)


run_scenario(check_write_offs, store_count=3)
