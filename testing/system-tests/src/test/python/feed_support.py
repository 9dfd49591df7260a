"""Steps of the scenarios in which a consumer follows the feed through an upgrade and a restore."""

import harness
from harness import require_accepted, require_precondition, wait_for_settlement

SALE_COUNT = 5


class FeedConsumer:
    """Follows 'Following the ledger' in docs/hub-api.md, with pages that are shorter than SALE_COUNT."""

    def __init__(self, chain):
        self.chain = chain
        self.cursor = "0"
        self.operation_ids = set()

    def read_new_entries(self):
        """Return the ids of all operations that it has read."""
        while True:
            response = self.chain.send_to_hub("GET", f"/v1/feed?limit=2&after={self.cursor}")
            if response.body.get("code") == "ledger_restored":
                self.cursor = response.body["cursor"]
                continue
            page = require_accepted(response)
            self.cursor = page["cursor"]
            self.operation_ids.update(entry["id"] for entry in page["entries"] if entry["type"] == "operation")
            if page["next"] is None:
                return sorted(self.operation_ids)


def read_adjustments(chain):
    adjustment_by_id, page = {}, {"next": "0"}
    while page["next"]:
        page = chain.read_hub(f"/v1/feed?after={page['next']}")
        adjustment_by_id |= {entry["id"]: entry["data"] for entry in page["entries"] if entry["type"] == "adjustment"}
    return adjustment_by_id


def consume_sales_after_copy(chain):
    """Return a consumer that has read SALE_COUNT sales which the hubs' copy lacks."""
    chain.copy_hubs()
    chain.record_sales(1, "tea", SALE_COUNT)
    wait_for_settlement(chain, 1)
    consumer = FeedConsumer(chain)
    require_precondition(len(consumer.read_new_entries()) == SALE_COUNT, "the feed lacks sales before the upgrade")
    return consumer


def restore_copy(chain):
    chain.restore_hub_copy()
    chain.wait_for_resets()
    chain.run_command("backup finish-restore")


def assert_sale_count(consumer, expected_count):
    ids = consumer.read_new_entries()
    harness.assert_outcome(len(ids) == expected_count, f"the consumer has {len(ids)} of {expected_count} sales: {ids}")
