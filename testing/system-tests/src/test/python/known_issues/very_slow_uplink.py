"""A store records 800 sales in a cut, and its link returns at 32 kbit/s.
Expected: it reconnects and uploads them within 150 s.
May pass by chance.
"""

import base64
import random

from harness import assert_outcome, require_accepted, run_scenario, wait_until


def check_upload(chain):
    chain.create_item("milk", 1_000_000)
    chain.wait_for_merge(1)
    chain.cut_store(1)
    for index in range(800):
        text = base64.b64encode(random.Random(index).randbytes(192)).decode()
        receipt = require_accepted(chain.post_sale(1, "milk", reference=text))
    chain.run_command("cluster shape", "--stores", 1, "--rtt-ms", 40, "--mbit", 0.032)
    chain.heal_store(1)

    def is_recovered():
        progress = chain.send_request("hub-2-1", "GET", "/v1/stores/1?consistency=stale").body
        return progress.get("archived_position", -1) >= receipt["position"] and chain.read_mode(1) == "connected"

    assert_outcome(wait_until(is_recovered, 150, interval_s=1), f"store 1 is at {chain.read_hub('/v1/stores/1')}")


run_scenario(check_upload)
