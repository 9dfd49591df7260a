"""Sells with the generated client. Usage: checkout.py URL TOKEN TILL SKU"""

import sys

import openapi_client as api  # type: ignore[import]

url, token, till, sku = sys.argv[1:]
store = api.StoreApi(api.ApiClient(api.Configuration(host=url, access_token=token)))
lines = [api.Line(sku=sku, quantity=2)]

store.prefetch(api.PrefetchRequest(lines=lines))
receipt = store.create_sale(api.SaleRequest(till=till, sequence=1, lines=lines))
print(receipt.type, receipt.mode.value)
print("last sequence", store.get_till(till).last_sequence)
try:
    store.create_sale(api.SaleRequest(till=till, sequence=2, lines=[api.Line(sku=sku, quantity=5000)]))
except api.ApiException as refusal:
    print(refusal.status)
