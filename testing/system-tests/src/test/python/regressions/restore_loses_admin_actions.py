"""Administrative writes are acknowledged, and all hubs are then lost and restored from the repository, twice.

Expected: GET /v1/admin-actions keeps its entries, and a saved cursor returns only later ones.
"""

from harness import assert_outcome, require_accepted, require_precondition, run_scenario

# Enough for one segment to be uploaded again as a whole.
WRITE_COUNT = 50


def read_actions(chain, query=""):
    return chain.read_hub(f"/v1/admin-actions?limit=10000{query}")


def list_finished_paths(page):
    return [entry["path"] for entry in page["entries"] if entry.get("status", 0) // 100 == 2]


def restore_and_compare(chain):
    before = read_actions(chain)
    chain.restore_hubs()
    chain.wait_for_resets(1)
    restored_entries = read_actions(chain)["entries"]
    # The last upload precedes each answer, except for the result of an import.
    expected_entries = [entry for entry in before["entries"] if entry["path"].startswith("/v1/items/")]
    lost_count = sum(entry not in restored_entries for entry in expected_entries)
    assert_outcome(lost_count == 0, f"the restore lost {lost_count} of {len(expected_entries)} entries")
    return before["cursor"]


def run_test(chain):
    chain.create_item("tea", 5)
    for index in range(WRITE_COUNT):
        require_accepted(chain.send_to_hub("PUT", "/v1/items/tea", {"name": f"Tea {index}"}))
    listed_count = list_finished_paths(read_actions(chain)).count("/v1/items/tea")
    require_precondition(listed_count >= WRITE_COUNT, "the writes are not listed before the restore")
    cursor = restore_and_compare(chain)

    require_accepted(chain.send_to_hub("PUT", "/v1/items/coffee", {"name": "Coffee"}))
    page = read_actions(chain, f"&after={cursor}")
    later_paths = [path for path in list_finished_paths(page) if path.startswith("/v1/items/")]
    assert_outcome(later_paths == ["/v1/items/coffee"] and not page["has_gap"], f"the cursor returns {page}")
    restore_and_compare(chain)


run_scenario(run_test)
