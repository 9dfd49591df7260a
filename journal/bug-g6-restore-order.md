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
