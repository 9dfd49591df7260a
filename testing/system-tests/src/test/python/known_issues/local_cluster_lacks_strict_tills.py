"""A till charges a supplier with the till token of a local cluster that has the default settings.

Expected: 403, as in a deployment. CONTROL=1 starts the cluster with `--strict-tills true`.
"""

from harness import IS_CONTROL, assert_outcome, run_scenario


def run_test(chain):
    status = chain.post_operation(1, "supplier-charges", supplier="dairy", amount=5).status
    assert_outcome(status == 403, f"the charge got {status}, expected 403")


run_scenario(run_test, cluster_options=("--strict-tills", "true") if IS_CONTROL else ())
