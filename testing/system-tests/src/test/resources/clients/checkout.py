"""Sells with the generated client. Usage: checkout.py URL TOKEN TILL SKU HUB_URL HUB_TOKEN"""

import sys

import openapi_client as api  # type: ignore[import]

url, token, till, sku, hub_url, hub_token = sys.argv[1:]
store = api.StoreApi(api.ApiClient(api.Configuration(host=url, access_token=token)))
hub = api.HubApi(api.ApiClient(api.Configuration(host=hub_url, access_token=hub_token)))
lines = [api.Line(sku=sku, quantity=2)]

store.prefetch(api.PrefetchRequest(lines=lines))
receipt = store.create_sale(api.SaleRequest(till=till, sequence=1, lines=lines))
print(receipt.type, receipt.mode.value)
print("last sequence", store.get_till(till).last_sequence)
try:
    store.create_sale(api.SaleRequest(till=till, sequence=2, lines=[api.Line(sku=sku, quantity=5000)]))
except api.ApiException as refusal:
    print(refusal.status)
outcome = store.get_outcome(till, 2)
print("outcome", outcome.status, outcome.short_lines[0].requested)
print("position", "unknown" if store.get_status().position is None else "known")
print("item", hub.get_item(sku).unit.value)
print("shard", "unknown" if hub.get_status().shard is None else "known")
hub.put_item(sku, api.PutItemRequest(oversell_limit=0))
print("limit", hub.put_item(sku, api.PutItemRequest.from_json('{"name": "Pen"}')).oversell_limit)
print(
    "default limit",
    "restored" if hub.put_item(sku, api.PutItemRequest(reset_oversell_limit=True)).oversell_limit else "lost",
)
print("second store", hub.list_stores(limit=1, after=hub.list_stores(limit=1).next).stores[0].store)
print("second page", len(hub.list_items(limit=1, after=hub.list_items(limit=1).next).items))
for sequence in (3, 4):
    count = api.CountRequest(till=till, sequence=sequence, lines=[api.StockLine(sku=sku, quantity=30)])
    store.create_count(count)
    store.create_count(api.CountRequest.from_json(count.to_json()))
