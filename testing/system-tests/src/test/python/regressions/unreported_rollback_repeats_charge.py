"""Hubs without a repository are reverted, without 'host trust', to a snapshot in which a charge was pending.

No store reports within 8 s of their start.
Expected: a supplier that cannot deduplicate executes the charge once. CONTROL=1 only restarts the hubs.
"""

from charge_support import SUPPLIER_OPTIONS, assert_single_execution, execute_charge_after_snapshot, revert_hubs
from harness import run_scenario


def run_test(chain):
    execute_charge_after_snapshot(chain)
    chain.cut_store(1)
    revert_hubs(chain)
    assert_single_execution()


run_scenario(run_test, store_count=1, cluster_options=(*SUPPLIER_OPTIONS, "--no-backup"))
