# N43: resync changes counted balance

- **Found by** an independent tester, a model.
- **Symptom.** A store counts an empty shelf after selling goods that another store received, and the hubs are restored from
  before that. The resync merges the stores in any order, which can destroy stock. The audit passes.
- **Cause,** by reading. the resync merges each store's whole history as one final report, in any order. If the seller is first,
  the balance is temporarily negative, and `Counts.getBalanceChange` (`debtInRecords`) moves the count's gain to negative
  `unlocated`. Claims wait for all stores; counts do not. The clamp of a count's loss at 0 looks order-dependent too (not run).
- **Fix.** A resynced count withholds its gain as before, but each store that is resynced later lowers the supposed debt by what it
  received or counted, and the count is evaluated again. A count in a cut withholds only the overrun that it leaves.
- **First attempt.** The fix of [N62](bug-n62-count-withholds-without-compensation.md) alone passed the scenario. But a restored ledger
  lacks the compensations, so it also released the units of real backorders once the store's own delivery had repaid them: 10 for 4.
- **Cost.** Format version 3. In a resync, each credited item visits its remembered counts.
- **Test.** `ResyncedCountTest` and `regressions/resync_changes_counted_balance.py`.

## Remainder

A count's effect depends on the balance that it meets if that is negative, or less than its loss. Store 1 receives 10 units and counts 0,
and a cut-off store 2 sells 7 of them. If store 2 reconnected first, the balance is 0, and otherwise there is a debt of 7. The stores'
histories are the same, and only the lost ledger knew the order, so no resync can be exact for every history.

For connected stores the operations' times could approximate the order. That needs one pass over all stores' histories together, which
was not built. Evaluating each loss after all other stores' operations was rejected by argument: if the counting store then receives 50
units and another sells 40, the loss would vanish.

These cases can still differ from the lost ledger:

- A loss that stopped at 0. `ResyncedCountTest.aLossThatStoppedAtZeroCausesNoOverrun` is expected to fail.
- By reading, a count of a negative record if the item later sold out, or had debt that several stores caused or another one repaid.

**Still open: what two testers of the fix found.** The fix guesses which credits preceded a count.

| Script | Result | Before the fix |
|---|---|---|
| `resync_withholds_count.py` | A false backorder of 9 | The same |
| `resynced_count_loses_stock.py` | A balance of 4 for 10: a gain is withheld for an overrun that was never compensated | The same |
| `resync_releases_backorder.py` | 64 for 58, in both orders of the stores | In one order only |
| `resync_splits_count_feed_entry.py` | A consumer counts 65 for 35 | Correct: this is a regression |

The fix stays, because without it a restore destroys stock after a plain count of an empty shelf, and releases a real backorder's units.
An exact fix needs the lost ledger's order of merges, or its decisions, to be kept at the stores.
