"""'import stock' runs while its store is cut off, and a script waits for it as the changelog of 0.3.0 says.

The wait must not end during the cut, and when it ends the store must have its record and its slice.
"""

from harness import (
    assert_outcome,
    import_product,
    read_store_item,
    run_scenario,
    wait_for_propagation,
    wait_until,
)


def has_applied_directives(chain):
    store = chain.read_hub("/v1/stores")["stores"][0]
    return store["mode"] == "connected" and store["pending_directive_count"] == 0


def run_test(chain):
    import_product(chain, "tea")
    chain.cut_store(1)
    chain.run_command("import stock", chain.write_csv("store,sku,stock", [(1, "tea", 30)]))
    assert_outcome(not has_applied_directives(chain), "the wait ends during the cut")

    chain.heal_store(1)
    assert_outcome(wait_until(lambda: has_applied_directives(chain), interval_s=0.01), "the wait does not end")
    wait_for_propagation(chain)
    item = read_store_item(chain, 1, "tea")
    assert_outcome(item["stock"] == 30 and item["slice"] == 30, f"after the wait, store 1 has {item}")


run_scenario(run_test, shard_count=2)
