"""The void of a mistyped delivery must restore the balance and the default oversell_limit, also after a recount."""

from harness import assert_outcome, create_located_item, post_line, run_scenario, void_sale, wait_for_settlement


def read_totals(chain, sku):
    item = chain.read_hub(f"/v1/items/{sku}")
    return {name: item[name] for name in ("on_hand", "unlocated", "adjusted", "sold", "oversell_limit")}


def check_voids(chain):
    for sku, is_recounted in (("oil", False), ("rice", True)):
        create_located_item(chain, sku, {1: 30, 2: 6})
        wait_for_settlement(chain, 1)
        expected = read_totals(chain, sku)
        mistyped = post_line(chain, 1, "deliveries", sku, 2400)
        wait_for_settlement(chain, 1)
        if is_recounted:
            post_line(chain, 1, "counts", sku, 30)
            wait_for_settlement(chain, 1)
        void_sale(chain, mistyped)
        wait_for_settlement(chain, 1)
        actual = read_totals(chain, sku)
        assert_outcome(actual == expected, f"{sku} has {actual}, expected {expected}")
    audit = chain.run_command("audit", check=False)
    assert_outcome(audit.returncode == 0, audit.stdout + audit.stderr)


run_scenario(check_voids, store_count=2)
