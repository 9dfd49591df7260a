"""Cut-off store 2 redeems points from the roaming allowance, and reconnects. Store 1 then blocks the account while both
are connected. In a second cut, store 2 voids its sale, which refunds the points to its slice.

Expected: store 2 refuses a redemption, because every store that was connected enforces a block.
CONTROL=1 makes store 2 the home store, so that the first redemption spends a slice.
"""

import time

from harness import IS_CONTROL, assert_outcome, reconnect_store, require_accepted, run_scenario, void_sale


def run_test(chain):
    chain.create_item("tea", 100)
    chain.import_accounts(["1001"], 1000, 2 if IS_CONTROL else 1)
    scopes = ["--scopes", "read,till,points"]
    desk_token = chain.run_command("credentials add-token", "--store", "1", *scopes, "desk").stdout.strip()
    chain.till_tokens["1"] = desk_token
    time.sleep(5)
    chain.cut_store(2)
    redemption = {"account": "1001", "redeem_points": 400}
    receipt = require_accepted(chain.post_sale(2, "tea", **redemption))
    reconnect_store(chain, 2)
    require_accepted(chain.post_operation(1, "account-blocks", account="1001"))
    time.sleep(5)
    chain.cut_store(2)
    void_sale(chain, receipt)
    sale = chain.post_sale(2, "tea", **redemption)
    assert_outcome(sale.body.get("code") == "account_blocked", f"a redemption from the blocked account got {sale}")


run_scenario(run_test, store_count=2)
