# G6: the restore runbook applied changes in the wrong order

**Found by** an independent tester, a model.

**How it showed.** After a restore, a counted item had 200 units for 100, and two false compensations were issued. A
repeated removal got 409 for ever, and a repeated `PUT` could not give a recreated item its unit.

**Cause.** `store resync` stopped for the lost imports and adjustments only if an item was missing. A refusal for lack
of stock was final even when the ledger lacked the deliveries. A recreated item had the unit `each`.

**Fix.** The runbook begins with `store resync --catalog-only`, which recreates the items and merges nothing, so the
hubs' changes always precede the stores' operations. A removal that is refused while a store has yet to be
resynchronized is not recorded. An item that has no stated unit and no quantity takes the unit of a `PUT`.

**Cost and limits.** Format version 3, and one more command. Repeated changes precede all operations since the backup, whatever their original
order; the runbook says what to recount.

**Test.** `RepeatedImportTest` and `RunbookTest`. The reproduction of the first symptom followed the old runbook, so it
was run with the new command and the same assertions.

**A safe default, reverted.** c6736f0f records a resync's progress in the ledger. The first resync only recovers the catalog and
exits 1, and restored shards refuse new items and signups meanwhile (K6). Its tests passed. But a runbook with one resync then fails,
one unreachable store blocks signups after a move of the hubs, and neither the other restore scenarios nor disaster seeds had run.

**A safe default.** From version 3, each shard counts its applied import rows and adjustments, and sends that count in every reply. A
store commits the highest one within 2 s. If a store knows a higher count than its restored shard, the resync recovers the catalog,
raises the shard's count and exits 1, as it does for lost items. A restore that lost no such change, or whose changes were already
repeated, needs one run. Tests: `PendingResyncTest.resyncReportsLostAdjustmentsOnce` and `regressions/resync_before_adjustments.py`.

It costs each store one command every 2 s while such changes arrive. It cannot see a change that reached no resynced store, or one
that release 0.2.0 applied, and new adjustments before the resync can hide lost ones.

**Repeated imports.** An import's result depends on the stores' earlier operations, which a restored shard merges only after the repetition.
A stock row that restated a delivery therefore added it again, and so did the row of an account that a store had signed up. Now a shard tells
a store which record each row has replaced, if there was one, and the store keeps that. Before the repetition, the resync copies those
records and the store's signups to the shards, which evaluate each row as the lost ledger did. Undoing the rows after the merge was rejected:
it would revise every later count, and recall points that tills may have spent. Tests: `RestoreKnownIssuesTest`,
`repeatedStockImportThatFollowedADeliveryHasItsOriginalEffect` and `repeatedAccountImportSkipsAnAccountThatWasSignedUp`.

It costs a store at most one entry for each item, and the first resync one scan of each log.

**Skipped product rows.** A row that was skipped because its item had a delivery applied when it was repeated. A shard now tells a store that it
gave an item its first quantity, and the resync copies that too (`repeatedProductImportSkipsAnItemThatHadADelivery`). It also copies from the stores
that it leaves out, and in every later resync (`repeatedStockRowOfAStoreThatTheResyncOmitsHasItsOriginalEffect`).

**A row that its store never received.** That store was cut off from before the row until the loss, so the row followed the operations that it knows
to be merged. If a store knows of fewer hub changes than another, the resync copies its records as of that position, and its operations' part in
them. The rest shows whether it received a row. If not, the repeated row replaces that record. The shard may have merged more than it acknowledged,
so the audit names the item until the store counts it. It costs a second scan of that store's log, and a record for each item that it has moved and
never counted. Tests: `repeatedStockRowThatItsStoreNeverReceivedHasItsOriginalEffect`, `repeatedStockRowOfAStoreThatWasCutOffHasItsOriginalEffect`
and `regressions/repeated_row_of_cut_off_store.py`.

**An import before the resync.** Once a store has proven a restore, a row that may depend on the stores gets 409 until a resync has recreated an item
or copied a store's dependencies. The released runbook also begins with a resync. While the stores report, for at most 10 s, it gets 503, after a move too.
Refusing until every store is reached was rejected: the other stores' merge would then precede the row, which a product or an account skips.
Tests: `stockRowThatIsRepeatedBeforeAResyncReachesItsStoreHasItsOriginalEffect`, which now expects the 409 and then the same balance, and
`productAndAccountRowsAreRefusedUntilAResyncHasReachedAStore`. `repeatedStockImportKeepsItsFeedId` now runs the resync's first step.
An independent model reviewed the two changed tests by reading only. They keep their assertions.
At first, a recreated item ended the refusal only on its own shard, so imports still got 409 after the resync of 0.2.0. A model found that with disaster
seed 8388. Each recreated item now costs a command on every shard (`PendingResyncTest.resyncOfTheEarlierReleaseRecreatesALostItem`).

**Open.** A row that depends on a store which does not answer still counts twice, but the audit now names its item or account
(`stockRowOfAStoppedStoreHasItsOriginalEffect`, expected to fail). Nothing removes the mark of a product or account row, so later audits need
`--accept-uncertain`. By reading, those two kinds are not named if the store runs 0.2.0.
`bug-missed-stock-row-doubles-unnamed.md` replaces the comparison of hub changes, and describes what remains of a missed row.

**Regression test.** The first fix made the resync fail on a store of 0.2.0, which a model found as a tester:
`RestoreKnownIssuesTest.resyncMergesAStoreWithoutTheImportDependenciesEndpoint`.
