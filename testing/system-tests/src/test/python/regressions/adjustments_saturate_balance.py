"""An item gets 2,400 adjustments of the largest permitted quantity, 10^15, whose sum exceeds 2^61.
Expected: on_hand equals the sum of the accepted adjustments. The hub may refuse any of them.
CONTROL=1 sends adjustments of 10^12.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, assert_outcome, require_precondition, run_scenario

ADJUSTMENT_COUNT = 2_400
CONNECTION_COUNT = 100
QUANTITY = 10**12 if IS_CONTROL else 10**15


def check_balance(chain):
    def post_adjustment(index):
        body, headers = {"quantity": QUANTITY, "reason": "test"}, {"Idempotency-Key": f"key-{index}"}
        path = "/v1/items/salt/adjustments"
        response = chain.send_with_retry(chain.list_nodes("hub-"), "POST", path, body, headers, timeout_s=240)
        require_precondition(response.is_final, f"request {index} got {response}")
        return response

    chain.create_item("salt", 1)
    with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        responses = list(executor.map(post_adjustment, range(ADJUSTMENT_COUNT)))
    expected_on_hand = 1 + QUANTITY * sum(response.is_accepted for response in responses)
    on_hand = chain.read_hub("/v1/items/salt")["on_hand"]
    assert_outcome(on_hand == expected_on_hand, f"on_hand is {on_hand}, expected {expected_on_hand}")


run_scenario(check_balance)
