# N32: a later branch's archived sales were missing from the balances

**Found by** the simulation: `bin/simulate 1 1799450021000027 disasters` at bb7737a7. One item's balance differed from its history by 15.

**Cause.** The shard had merged branch A through position 1069, and no archive had A's last operations. The store was rolled back, and
the archives got branch B at those positions. A second rollback destroyed B's log too. Only a page of a log could produce the assumption that
B's operations were not merged, so 17 sold units counted as merged. A's lost sale of 2 units explains the rest.

**Fix.** `ReportedTerms.listLaterBranchPositions` makes that assumption from the history alone, if the history has a later operation at the
position of the shard's last event. That proves another branch. The operations stay listed as uncertain.

**Limit.** If the history has no operation at that position, later times may also come from a clock that was set back, so nothing is assumed.
That is the open case of K3.

**Tests.** `DestroyedBranchTest.archivedSalesOfALaterBranchReachTheBalancesAlthoughBothLogsAreDestroyed`. The seed passes at bb7737a7 with this change alone.
