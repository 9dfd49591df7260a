# The checks could not see a wrong stock rule

**Found by** a reviewer and a tester (both models), by reading, after the audit had passed in four scenarios with wrong stock.

**How it showed.** Testers found about 30 wrong balances and compensations on real processes while the simulation, the history checker
and `escrow audit` all passed.

**Cause.** Each check took its expected value from the product. The simulation's model copies the ledger's formula. The history checker and
the audit add the feed's derived adjustments, which the ledger writes for any difference. The audit read no compensation. Where a check
disagreed with a rule of format version 4, the check had been loosened.

**Fix.** A [new oracle](stock-oracle.md), and the following. The author of these changes (a model) wrote none of the stock rules.

## The audit

It reads the compensations, and has [three more comparisons](../docs/archive.md#audit). `CompensationAuditTest` has each with a difference
of one unit. In its first extended run it failed seed 8 of the simulation, which every other check had passed: store 1 had never been cut off, and had a
backorder of 2.

| Option for "a cut sale behind it" | Verdict |
|---|---|
| Only sales recorded as `partitioned` or `recovery` | Wrong: a store records `connected` until its lease ends. `AuditTest` has such a legitimate compensation. |
| Also connected sales shortly before a silence in the history | A flap leaves no trace there, and a false failure would last until the prune. |
| The ledger's ranges of backlog positions | It trusts what it should check, and a restore or a migration loses them. |
| One more sum for each item, which a checkpoint could keep | Nearly vacuous: the lifetime sales of 1,800 stores' cuts would back any compensation. |
| For each store and item; connected sales count once the store has reconnected | **Chosen.** It misses a compensation of a connected sale at a store that was ever cut off. An epoch in each archived operation would close that. |

**Cost.** Each hub node reads every compensation of every shard, in pages of 1,000, and those of its own shard a second time. Freezing a ledger
reads each item's balance on the event loop. Neither was measured. A compensation has a new flag, so that one which 0.4.0 wrote wrongly does
not fail every later audit. The audit still trusts the amount of a shortfall, and the derived adjustments.

## The history checker

`COUNT_EFFECT_MATCHES_HISTORY` computes each count's difference from the requests. It is exact for fully located items, and a bound for
others, where an exact value would need the product's formula. The workload corrects counts, voids deliveries and write-offs, and reverses
adjustments, but only of plentiful items, whose results no rule disputes. `UndoBugs` plants errors of one unit that keep the feed and the balance
consistent. A failed report starts with its violated rules.

| Rule that could fail wrongly | Now |
|---|---|
| `OVERSELL_IS_WITHIN_LIMIT` took the final default limit for the highest | A third of the highest balance that the history allows. No read may show a higher limit. |
| `SLICES_ARE_WITHIN_LIMIT` ignored that a write-off lowers that limit before its recall | It allows a third of the write-offs, up to the same bound. |
| `SLICES_MATCH_HUB` compared single reads, between which a rebalancing pass could fall | The recorder reads until two passes agree, for at most 60 s. |
| `STANDBY_IS_SPENT_ONLY_IN_CUT` gave a paused store 500 ms to commit a grant | They start at the store's first commit in the cut. A first version waited for two commits, and missed its planted bug. The rule seldom applies: 8 facts in 11 short runs. |

## The loosened checks

| Check | Now |
|---|---|
| `SellOutCheck` | Strict again: the unit after the balance is refused. |
| `RandomScheduleTest` allowed an item's lifetime decreases | A decrease excuses an excess only until the recalls have ended it. |
| `OperationModesTest` got a borrow timeout of 3 s | Unchanged, because it runs on a busy machine. `DistantBorrowTest` shows on virtual time that 1 s suffices on its link. |
| `CANCELLED_FIND_IS_BACKED` was deleted | `COUNT_EFFECT_MATCHES_HISTORY` fails if more is cancelled than was found. |
| `STOCK_RECORD_MATCHES_HISTORY` allowed any part of the finds to be missing | The covered finds must be missing. The others may be, because no answer says which are final. |
| `FIND_IS_WITHIN_LIMIT` | Unchanged: it had been tightened again, and a planted bug of one unit tests it. |
| `KeyModel`'s allowances for removals, finds and write-offs | Unchanged. The oracle's outcomes 1 to 3 replace them, but without node faults. |
| No case restored an acknowledged card block | `BalanceRecoveryTest.aBlockIsAcknowledgedOnlyOnceItIsBackedUp` already did. |
| `SurvivalModel.checkBlock` and `DiskInventory` | Not restored. |
