"""Two consumers start from one cursor of all sources, one with sources=hub and one with the range of all stores.

Expected: together they read each later entry once. CONTROL=1 omits the highest store number from the range.
"""

from harness import IS_CONTROL, assert_outcome, require_accepted, run_scenario, wait_for_settlement

STORE_SOURCES = "1-65534" if IS_CONTROL else "1-65535"


def read_entry_types(chain, cursor, sources):
    entry_types = []
    while cursor:
        page = require_accepted(chain.send_to_hub("POST", f"/v1/feed?limit=1&sources={sources}", {"after": cursor}))
        entry_types += [entry["type"] for entry in page["entries"]]
        cursor = page["next"]
    return entry_types


def run_test(chain):
    chain.create_item("tea", 5)
    cursor_by_origin = {path: chain.read_hub(path)["cursor"] for path in ("/v1/export", "/v1/feed?after=latest")}
    chain.create_item("coffee", 5)
    chain.record_sales(1, "tea", 1)
    wait_for_settlement(chain, 1)
    for origin, cursor in cursor_by_origin.items():
        entry_types = [read_entry_types(chain, cursor, sources) for sources in ("hub", STORE_SOURCES)]
        assert_outcome(
            entry_types == [["adjustment"], ["operation"]],
            f"from the cursor of {origin}, the sources hub and {STORE_SOURCES} return {entry_types}",
        )


run_scenario(run_test)
