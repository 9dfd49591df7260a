# N43: resync changes counted balance

- **Found by** an independent tester, a model.
- **Symptom.** A store counts an empty shelf after selling goods that another store received, and the hubs are restored from
  before that. The resync merges the stores in any order, which can destroy stock. The audit passes.
- **Cause,** by reading. the resync merges each store's whole history as one final report, in any order. If the seller is first,
  the balance is temporarily negative, and `Counts.getBalanceChange` (`debtInRecords`) moves the count's gain to negative
  `unlocated`. Claims wait for all stores; counts do not. The clamp of a count's loss at 0 looks order-dependent too (not run).
- **First attempt.** The fix of [N62](bug-n62-count-withholds-without-compensation.md) alone passed the scenario. But a restored ledger
  lacks the compensations, so it also released the units of real backorders once the store's own delivery had repaid them: 10 for 4.
- **Second attempt.** 7ab20297 assumed that the credits of each store that was resynced later had preceded the count. Two testers, both
  models, found a false backorder of 9, balances of 4 for 10 and 64 for 58, and a feed that added up to 65 for 35. It is removed.
- **Fix.** No rule can be exact. Store 1 receives 10 units and counts 0, and a cut-off store 2 sells 7 of them. If store 2 reconnected first,
  the balance is 0, and otherwise there is a debt of 7, with the same histories. So the shard now records the fact: it sends each count's change
  of `unlocated` to the store, as a `CountDecision`, and so each later revision. The resync copies them to the hubs before it merges.
  - Import rows that follow a count have decisions too. A repeated row would otherwise take the unlocated units that the count takes again.
  - A count without a decision is evaluated again after each decided one, for the same reason.
  - Decided counts get their original order and prior state, so that they can still be corrected.
- **Cost.** Format version 3, and two endpoints. Each count that changes a record costs about 35 bytes in a directive and in the store's
  snapshot, and an object in its memory, until its log segment expires. In a resync, each item visits its remembered counts.
- **Test.** `ResyncedCountTest`, which also compares the balances and the feed of random histories across two restores, and in `regressions`:
  `resync_changes_counted_balance.py`, `resync_withholds_count.py`, `resynced_count_loses_stock.py`, `resync_releases_backorder.py` and
  `resync_splits_count_feed_entry.py`.

## Remainder

A count without a decision meets a balance that may lack other stores' operations, and a ledger that lacks the compensations. Evaluating each
loss after all other stores' operations was rejected by argument: if the counting store then receives 50 units and another sells 40, the loss
would vanish. The resync and the audit name the item instead. `ResyncedCountTest.anUndecidedLossCausesNoOverrun` is expected to fail.
