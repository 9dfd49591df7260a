# A salvage matches recorded request hashes

## Problem

A shard has only sums of a store's operations. When the merged log was destroyed and another branch was salvaged, release 0.3.0
estimated from recorded times and leadership terms which operations those sums included. That took 1,712 lines, and was wrong in
`DestroyedBranchTest.saleRepeatedOnTheDestroyedBranchCountsOnce` (R22) and `saleRecordedWithALateClockInACutCountsOnce` (R23).

## Options

The example: the destroyed branch's merged, unarchived sales are 2 units, and the surviving branch has sold 3. The truth is 5, or 3 if
the till had repeated the first sale.

| Option | Different sales | Repeated sale | Cost |
|---|---|---|---|
| Estimate by time (0.3.0) | 5, unless a clock was set back | 5 | Ten classes |
| F4 as designed: subtract the undo log, add the history | 3: an acknowledged sale is dropped | 3 | Subtractable sums at the shard |
| The larger of both sums, by key | 3, but never less than either | 3 | None. Wrong for counts, which are no monotone sums. |
| Each till's highest sequence | 5, unless the till lost its counter | 3 | None |
| **A hash of each request in its report** | 5 | 3 | 4 bytes for each operation and shard that it changes |

The first four guess, because two histories with equal sums need different answers. The hashes record the one fact that tells them
apart, so this overturns F4 and makes its amendment unnecessary: nothing is retracted, and no gift-card value is restored.
The shard never subtracts a report. The salvage reads the undo log, and posts one net change.

The cost is reasoned, not measured: at 60,000 sales/s that each change three shards, 0.7 MB/s of reports and of Raft log for the
whole chain, beside the 3.1 MB/s of compressed log that the design scaled from a run. Hashes of 64 bits would double that. With 32 bits,
a salvage of 20,000 operations against a gap of 20 has a false match with a probability of 10^-4.

What remains of a gap has exactly known sums, so the audit adds them instead of booking its own differences. Booking hid real errors,
and is now allowed only for a sealed gap, and for gift cards whose issue is lost.

## Counts

Rule 7 orders by generation. Within one, a found log's operations follow the last operation that it shares with the history, and a
running store's come last, because a rollback ends the earlier branch. That replaces the order by recorded time, which failed after a
clock step (R32). The revision is kept in the ledger, not appended to the history as an operation: it then commits with the sums that
it corrects, and needs no third pass.

One use of a clock remains. A truncated request has a Raft index, but no event position, so nothing recorded orders it. The first
version put a confirmed one at the end of its generation, and `TruncatedRequestsTest.aCountIsSalvagedInTheOrderOfItsTime` then ended at 70
instead of 60. It now takes its place by its time, and its item is named as uncertain if a count depends on that.

## What failed

| First attempt | Test that showed it | Fix |
|---|---|---|
| A derived void directly follows its salvaged sale | `voidAfterACountReturnsTheUnitsOfASalvagedSale`: 70, expected 100 | It gets the till's void as its predecessor |
| A line whose booking is in a gap is only left out of the restart point | `deliveryOfAnUnarchivedBookingCanBePruned`: the line stayed open in the history, and blocked every prune | The hubs append the booking, which then matches the gap |
| A hash for every operation. I had estimated only the steady state. | `StoreCostTest`: a backlog's reports grew from 0.20 to 1.69 MiB | Beyond 1,024, a report has none. Until the archive has that range it is a sealed gap, which a log with the report's end event fills. That backlog now takes 0.31 MiB, without any hash. |
| Lost archives make every earlier operation unconfirmed | Seven tests of archives that were deleted without a repository | A shard keeps the hashes of its last 65,536 reconciled operations |
| Wait until a fenced store has uploaded its log | `RestoredGapTest`: a timeout, because a store uploads only what its home shard has merged | Wait only while the upload advances |
| Drop the report of missing positions with the resync | Five cases lost operations silently after a restore without a repository | The salvage still prints them, but the ledger keeps no list |

## What cannot be decided

| Case | One history | The other, with equal disks | What the salvage does |
|---|---|---|---|
| A request without an outcome (R12, R39) | The leader logged it and crashed, and the till abandoned it | Both peers committed and answered it, and were rolled back | Lists it |
| Pruned history (R31, R33, R35) | The pruned request under that identity was this one | It was another | Lists it |
| A sale and a count on two branches of one generation (R32) | Branch A sells, is rolled back, and B counts | B counts, and a copy from before it sells | Uses the order above, and names the item |
| A count from before version 4 (R30) | Row 100, then count 150 | Row 150, then count 150 | Assumes a difference of 0, and names the item |
| An old copy's sale (R46) | The lost branch refunded it in a cut | It did not | Refuses its void |
| A damaged file of truncated entries (R69) | It held an acknowledged sale | It held none | Lists the file, and deletes it |

## Kept, although the design deletes them

- `StallMarker`. It is a recorded proof, not an estimate. Without it, every leader that stalls and crashes with a request that the store
  later refuses would need an operator.
- The pending lines that release 0.2.0 pruned. Deleting them would bring a fixed loss back, and with the gap's hashes they take 35 lines.
- A leader's branches for formats 1 and 2. A store rises only once all three nodes have answered, so one of 0.1.0 that is upgraded with a failed
  node stays at format 1 until that is replaced, and its tills must sell meanwhile.
- The audit's comparison of the three archives. A store of version 3 can still fork them during the upgrade.

## Tests whose expectation changed

| Test | Before | Now, and why |
|---|---|---|
| `RebuildTest.rebuildListsTheGap...` | 3 differences until the gap is booked | 0: the gap's sums are known |
| `DestroyedBranchTest`, `LateSalvageTest` | An operation or item is listed as uncertain | It is not, where the result is now exact. The balances are asserted. |
| `RetirementTest`'s last find | The store's record shows the cancelled find | The hub's balance does: an open find stays in the store's record until a count |
| Tests with an archived, unreported branch | No disk needed | The branch comes from its disk: a store uploads only what its home shard has merged, so such a branch is in no archive. Without a disk, those operations are now lost, as after a cut. |
| Tests with a request in doubt | Booked at once | The same assertions, after `--confirm` |

## Hashes of operations that the archives lost

After the archives lose history, each new operation is compared with up to 65,536 that earlier salvages have reconciled. With 32 bits, 20,000
new operations would have had 0.3 false matches, and each would have been left out of the sums. Those hashes never travel in a report, so they
have 64 bits. No test shows the collision.

## An operation that two logs have recorded

A tester, a model, found that a found count did not absorb the void of an order that the rebuilt store had voided again: 20 instead of 15.
The salvage counted such an operation once, but at the history's copy, which is the later one. A retried sale, delivery, write-off or count had the same defect.

| Option, compared by argument | Verdict |
|---|---|
| Name the item as uncertain | The logs decide the order, so that would hide a wrong answer behind a warning. |
| Append the first attempt as an operation without effect | Every reader of the history would need a new case. |
| **Record an `OperationMove` at the shards** | Chosen. Only the replay reads it: once with the pending moves, and once without. |

A moved count has the `ordered` of its retry, so `OrderRevision` also subtracts the order events that it now precedes. A request
without an outcome moves no retry, because nothing shows that its first attempt was accepted. `RepeatedOperationSalvageTest` has the cases.

## The outcome of a confirmed request

The same tester found that a confirmed count had no `CountedLine`, so it ignored open orders (18 instead of 13) and `corrects` (12 instead of 9).
An archived operation has three fields beside its request: the voided original, the found lines and the stock outcome. Points and gift cards depend on none
but the first. `ConfirmedRequest` replays the item's history to the request's time, and applies it to that `StockRecord`, as the store does.

What depends on slices or directives is [undecidable](undecidable-cases.md). The refusal is a field of the page's result, not an error status:
an error would end the salvage while the store is fenced.

## A restart proved too much

Disaster seed 600432 showed that a second salvage took the store's restart for proof that the shard had merged its whole earlier log. So it appended the
operations that the first had only listed, without their sums: a confirmed sale never reached the balances. A listed or rejected operation now needs the proof of its own
report (`SealedGapDecisionTest`). So does every operation once the list has overflowed, which the home shard records.

## The index of a confirmed request

A confirmed request had the anchor of its predecessor and the highest position, so it replayed after every salvaged operation of that anchor:
a sale of 2 before a count of 3 left 1. It now gets an `OperationMove` with its predecessor's sort key and its own time. Moves keep the time of the
first attempt for that comparison. The item is still uncertain, because a clock has ordered it.

The first test of this found a worse bug: the request was not even listed. At the last replayed entry, `EntryMatcher` took the number of events that the *whole*
log lacks as the base of the next interval. So a lost event after that entry was no change, if an intact one followed. Earlier tests had only lost the last event.

## What a salvaged count knew

`OrderRevision` took an order event with a lower position than a count to be known to it. That holds for a store's own log, but a found disk gets its positions
at the salvage. With disks of two lost generations, a count of 5 beside an order of 4 left a stock of 5 instead of 1.

| Option, compared by argument | Verdict |
|---|---|
| Treat only the count's ancestors and its restart point as known | Wrong if its log has a retry of the order or a second void, which the history has from the other disk. |
| **Derive the ordered units from the replay** | Chosen, for salvaged and moved counts and finds. It subtracts the later events from the orders that are open at the end, so pruned earlier ones do not matter. It costs one more scan of the store's history. |

A retired store's history is pruned past its open orders, so the positions still decide there.
