"""A connected store blocks an item by itself, and the hubs merge that.

Expected: the hubs' availability offers none of that store's units, because an order for them is refused.
"""

from harness import assert_outcome, create_located_item, require_accepted, run_scenario, wait_for_settlement


def run_test(chain):
    create_located_item(chain, "salad", {1: 6})
    require_accepted(chain.post_operation(1, "item-blocks", skus=["salad"], blocked=True))
    wait_for_settlement(chain, 1)
    answer = require_accepted(chain.send_to_hub("POST", "/v1/availability", {"stores": [1], "skus": ["salad"]}))
    available = answer["stores"][0]["items"][0]["available"]
    assert_outcome(available == 0, f"{available} units of the blocked item are available")


run_scenario(run_test)
