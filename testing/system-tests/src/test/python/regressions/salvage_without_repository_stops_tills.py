"""A selling store is salvaged with a found disk while the repository is down.

Expected: its tills still sell afterwards. docs/recovery.md: if the check fails, "the command fails, and the tills still
sell"; docs/backup.md: sales continue while the repository is down. CONTROL=1 leaves the repository available.
"""

import shutil
import time

from harness import IS_CONTROL, assert_outcome, run_scenario


def run_test(chain):
    chain.create_item("tea", 100)
    chain.record_sales(1, "tea", 3)
    chain.wait_for_merge(1)
    node_id = chain.list_store_nodes(1)[0]
    with chain.pause_nodes([node_id]):
        found_directory = shutil.copytree(chain.get_data_directory(node_id), chain.work_directory / "found" / node_id)
    repository, unmounted_path = chain.directory / "backup", chain.directory / "unmounted"
    if not IS_CONTROL:
        repository.rename(unmounted_path)
        time.sleep(12)
        print(chain.run_command("backup status", check=False).stdout)
    chain.record_sales(1, "tea", 3)
    start_time = time.monotonic()
    salvage = chain.run_command("store salvage", "--from", found_directory, "--timeout-s", 20, check=False)
    print(f"exit code {salvage.returncode} after {time.monotonic() - start_time:.0f} s", salvage.stdout, salvage.stderr)
    sale = chain.post_sale(1, "tea", timeout_s=15)
    if not IS_CONTROL:
        unmounted_path.rename(repository)
        later_sale = chain.post_sale(1, "tea", timeout_s=20)
        print(f"20 s after the repository's return: {later_sale.status} {later_sale.body.get('code')}")
    assert_outcome(sale.is_accepted, f"after the salvage, a sale got {sale.status} {sale.body}")


run_scenario(run_test)
