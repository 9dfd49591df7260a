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

Still open: a `found_cancelled` adjustment gets a new id after a restore, and a count whose effect differs in the
restored ledger keeps its id.

**Cost.** Once a followed store has been rebuilt, each page reads the rebuilds of shard 1. The change of operation ids was
undone: see [N34](bug-n34-feed-ids-changed.md).

**Test.** `CompleteReadTest`: `consumerRereadsPositionsThatARebuildAfterARestoreHasReused` and
 `aCountsAdjustmentKeepsItsIdAfterARestore`.
