"""Tokens without the scope stock send the void of a delivery, to the store and through the relay.

Expected: both are refused, and the stock remains. Each token still voids a sale, and the store's own token voids
the delivery.
"""

import time

from harness import assert_outcome, post_line, read_store_item, run_scenario, void_sale


def run_test(chain):
    chain.create_item("tea", 5)
    till_token = chain.run_command("credentials add-token", "--store", "1", "--scopes", "till", "lane").stdout.strip()
    order_token = chain.run_command("credentials add-token", "--scopes", "orders", "shop").stdout.strip()
    time.sleep(3)
    delivery = post_line(chain, 1, "deliveries", "tea", 100)
    sales = [post_line(chain, 1, "sales", "tea", 1) for _ in range(2)]

    def send_voids(till, sale, send_request):
        return [
            send_request(
                {"till": till, "sequence": sequence, "original": {key: receipt[key] for key in ("till", "sequence")}}
            )
            for sequence, receipt in enumerate((delivery, sale), 1)
        ]

    store_token, admin_token = chain.till_tokens["1"], chain.admin_token
    chain.till_tokens["1"], chain.admin_token = till_token, order_token
    responses = send_voids("lane", sales[0], lambda body: chain.send_to_store(1, "POST", "/v1/voids", body))
    responses += send_voids("shop", sales[1], lambda body: chain.send_to_hub("POST", "/v1/stores/1/voids", body))
    chain.till_tokens["1"], chain.admin_token = store_token, admin_token

    actual = [(response.status, response.body.get("code")) for response in responses]
    assert_outcome(actual == [(409, "not_a_sale"), (201, None)] * 2, f"the voids got {actual}")
    stock = read_store_item(chain, 1, "tea")["stock"]
    assert_outcome(stock == 100, f"the stock is {stock}, expected 100")
    void_sale(chain, delivery)


run_scenario(run_test)
