# B1: counts and finds depended on report boundaries

**Found by** an independent tester, a model.

**How it showed.** A cut-off store found 5 units and then received 24: the balance became 19. Another counted 20 of its
30 units and sold them, while the chain sold 5 more: no compensation was issued. Voids, restores and the recount list
were wrong likewise.

**Cause.** A report is a sum for each key. The shard compared its last count and its finds with the record at the
report's end, and clamped their removals to the balance after the whole merge.

**Fix.** `KeySums.observations` lists each count and find with the stock change that precedes it, and `Counts` evaluates
it at that position. In a backlog, a decrease that the store has released, or that its later sales exceed, applies at
once and is claimed. A salvage's recomputed count still replaces the counts that it reorders
(`KeySumsBuilder.replaceCounts`).

The first version applied only the released part at once, so a count could have two feed entries. The history checker found
that, and a decrease now applies or waits as a whole.

**Cost and limits.** Format version 3. A report has one more entry for each count and find, and ends after 4,000 of
them. A store of version 2 sends no order, so its counts and finds are evaluated at its report's end until it is
upgraded. A record that falls below zero and recovers within one report is not listed for a recount.

**Test.** `ReportSplitTest` merges 1,000 random logs one event at a time, and compares the result exactly with one
report, random separate merges, staged reports and added sums. `StockRecordTest` has the single cases.

**Changed test.** The simulation's `StockRecordModel` forbade a negative balance after a count's removal, which is how
the overrun was hidden. It now allows that in a command that begins an epoch, where `KeyModel` requires a claim. Its
bounds also include the waiting cancellations that a count takes over, and corrections (B5). The planted bugs are still
detected.

Fault seed 1799442147000000 then failed in the model. A store counted 0 of a record of 71 when the chain had 57, and then took
1 back. The ledger removed 57, which is the rule. The model excused the rest only if the balance was 0 at the report's end, and
now does so at the count's position.
