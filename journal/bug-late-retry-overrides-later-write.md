# A node's own retry overrode a later write, and dropped its token's scope

- **Found:** by an independent tester, a model, on real processes: `truncated_unblock_lifts_later_block` and `truncated_void_bypasses_stock_scope`.
- **Symptom:** after a crash, a former leader's [truncated](truncated-entries.md) unblock lifted a later, acknowledged block. The void of a delivery
  by a token without `stock` took effect.
- **Cause:** `LogReconciler` excluded only counts, as the requests that replace a value. It ignored the other direction, in which a *later* write
  has replaced the value, and it rebuilt the attempt without `voids_sales_only`.
- **The same mistake elsewhere:** a late delivery, sale or void changed a later count. A late goodwill credited a blocked account if the hub's
  answer timed out. A block by `gift_card_key` was refused, because its resolved key was resolved again. A load never kept its old block status,
  and `max_points` is checked before an attempt exists.
- **Fix:** each attempt has the log position at its submission. `LaterWrites` collects the items that were counted, blocked or unblocked since, and a
  retry on one of those values is refused like any other. The node reads the log in the background, and the state machine checks the at most 2,000 events
  that arrived meanwhile.
- **Tests:** `LateRetryTest`; 8 cases failed without the fix, two show that unrelated writes prevent no retry, and a later one that a stock import is a count too.
- **Regression:** a tester, a model, showed that a retried unblock then counted as a later write, and prevented the retry of the block after it. A retry now
  counts at its original time. The test is `aRetriedUnblockDoesNotPreventTheRetryOfTheNextBlock`.
- **Also found by that tester:** the retry of a block from a cut blocked an account that was signed up since. The signup is no event of this store, so such a
  block is no longer retried, and stays unconfirmed. The test is `aBlockFromACutDoesNotBlockALaterSignup`.
- **Cost:** up to 7 bytes in each Raft entry of a request, and format version 5 for the state machine's check. A refused request that may have been
  acknowledged needs a salvage. An entry of release 0.4.0 has no position, so any retained count of its items prevents its retry.
- **Not covered:** a hub's adjustment between the request and its retry, which is no event of the store.

| Option | Verdict, by argument |
|---|---|
| Add item blocks to the excluded types | Misses every request that precedes a count, and makes each truncated block need an operator. |
| Retry only if the store has had no count or block at all since | One number in the state, but stores count daily, so most retries would need an operator. |
| Compare wall times | Two leaders have two clocks. |
| Check only on the retrying node | A count can overtake the retry. |
