"""While all hubs are lost, a store sells 6 units of its margin, counts 0 and receives 10 units. The hubs are
then restored.

No backorder is issued, so the balance must be 10. With CONTROL=1, the same requests are sent in a partition,
without a restore.
"""

import signal

from harness import (
    IS_CONTROL,
    assert_outcome,
    import_product,
    post_line,
    read_balance,
    reconnect_store,
    run_scenario,
    wait_for_settlement,
)


def run_test(chain):
    import_product(chain, "milk")
    post_line(chain, 1, "deliveries", "milk", 18)
    wait_for_settlement(chain, 1)
    if IS_CONTROL:
        chain.cut_store(1)
    else:
        chain.signal_nodes(chain.list_nodes("hub-"), signal.SIGSTOP)
        chain.wait_for_mode(1, "partitioned")
    for endpoint, quantity in (("sales", 24), ("counts", 0), ("deliveries", 10)):
        post_line(chain, 1, endpoint, "milk", quantity)
    if IS_CONTROL:
        reconnect_store(chain, 1)
    else:
        chain.restore_hubs()
        chain.wait_for_resets()
        wait_for_settlement(chain, 1)
    actual = read_balance(chain, "milk"), len(chain.read_hub_list("/v1/compensations"))
    assert_outcome(
        actual == (10, 0),
        f"expected balance and compensation count (10, 0), got {actual}; "
        f"audit exit code {chain.run_command('audit', check=False).returncode}",
    )


run_scenario(run_test)
