"""Hub 1 hangs (SIGSTOP) on a chain of two shards. Hubs 2 and 3 serve reads and writes.
Expected: 'import' and 'export' with --dir fail over, as they do for a hub that is down or cut off.
CONTROL=1 pauses hub 3.
"""

import signal
import time

from harness import IS_CONTROL, assert_outcome, require_accepted, run_scenario


def check_commands_fail_over(chain):
    chain.create_item("MILK", 100)
    products = chain.write_csv("sku,name,unit,stock", [(f"S{index}", "Item", "each", 5) for index in range(20)])
    node_ids = chain.list_nodes("hub-3-" if IS_CONTROL else "hub-1-")
    chain.signal_nodes(node_ids, signal.SIGSTOP)
    try:
        time.sleep(8)
        require_accepted(chain.send_request("hub-2-1", "PUT", "/v1/items/TEA", {"name": "Tea"}))
        require_accepted(chain.send_request("hub-2-1", "GET", "/v1/items"))
        processes = [
            chain.start_command("import products", products),
            chain.start_command("export products", chain.work_directory / "export.csv"),
        ]
        errors = [process.communicate(timeout=280)[1] for process in processes]
    finally:
        chain.signal_nodes(node_ids, signal.SIGCONT)
    exit_codes = [process.returncode for process in processes]
    assert_outcome(exit_codes == [0, 0], f"import and export exited with {exit_codes}: {errors}")


run_scenario(check_commands_fail_over, shard_count=2)
