"""Waits and reads that the stock scenarios share."""

import time


def list_compensations(chain):
    """Return (store, sku, action, quantity) of each compensation."""
    return [
        (entry["store"], entry["sku"], entry["action"], entry["quantity"])
        for entry in chain.read_hub_list("/v1/compensations")
    ]


def wait_for_merges(chain, *stores):
    """Wait until the stores' logs are merged, and 2 s more for the claims and grants that follow."""
    for store in stores:
        chain.wait_for_merge(store)
    time.sleep(2)
