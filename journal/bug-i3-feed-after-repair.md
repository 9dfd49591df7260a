# I3: after a repair, a feed consumer missed or repeated changes

**Found by** an independent tester, a model.

**How it showed.** A consumer missed 10 of 10 sales of a store that was rebuilt after a restore. Two salvaged sales
shared an id. After a restore, a consumer applied a count twice.

**Cause.** A restored ledger forgets a rebuild and uses its generation again. An operation's id omitted several fields
of the request. The id of a count's adjustment was that of its ledger entry.

**Fix.** A cursor has the time of the latest rebuild that it was checked against. A later rebuild at or below its
position gives 409 `ledger_restored` with a rewound cursor. From format version
3, a count's adjustment has an id that derives from the count. Choosing generations by the clock was rejected: only
about 9,000 fit below 2^53.

**Cost.** Once a followed store has been rebuilt, each page reads the rebuilds of shard 1. The change of operation ids was
undone: see [N34](bug-n34-feed-ids-changed.md).

**Test.** `CompleteReadTest`: `consumerRereadsPositionsThatARebuildAfterARestoreHasReused` and
 `aCountsAdjustmentKeepsItsIdAfterARestore`.

## Later finds

Testers of the fixes, also models, found these.

| Symptom | Cause | Fix |
|---|---|---|
| A consumer missed the sales of a store that was rolled back with the hubs | The store reused positions, and no node knew | From version 3, a shard records its merged positions at each restore. A cursor beyond them gets 409, and is rewound to them. |
| Stale reads delivered no further hub entry | A restored ledger was taken for a lagging replica | Another entry under the cursor's id gives 409. If the replica ends before that id, the leader decides. |
| A repeated adjustment or import got a second id | The id was that of the ledger entry | From version 3, it is a hash of the content. |
| Two salvaged sales had one id | The id omits `business_date` and the card | A salvaged operation gets a suffix if an earlier, different request has its id. All other ids are unchanged. |
| A consumer missed the sales of a store that was rolled back to between the backup's archived and merged positions | The rewind stopped at the merged position | Each trusted node saves its archive's positions in its restore marker at its first start, and the shard lowers the rewind to them. |

**Cost.** Each page with stores queries every shard once more. After a restore, a consumer rereads the operations since the backup, and
one that follows only stores gets the 409 too. A stale page at a cut-off replica that is behind the cursor takes 1 s. A page with salvaged
operations reads the store's block headers.

**Still open.** An entry from before version 3 gets a second id after a restore, because only the lost ledger knew the first
(`UpgradedChainRepairTest.adjustmentFromBeforeTheUpgradeKeepsItsFeedId`, expected to fail).

**Tests.** `RestoreKnownIssuesTest` and `CompleteReadTest`.
