"""An item is created, and all hubs are then lost and restored from the repository.

Expected: GET /v1/admin-actions still lists that write.
"""

from harness import assert_outcome, require_precondition, run_scenario


def is_listed(chain):
    return "/v1/items/tea" in str(chain.read_hub("/v1/admin-actions"))


def run_test(chain):
    chain.create_item("tea", 5)
    require_precondition(is_listed(chain), "the write is not listed before the restore")
    chain.restore_hubs()
    chain.wait_for_resets(1)
    assert_outcome(is_listed(chain), "the restored hubs do not list the write")


run_scenario(run_test)
