# The audit missed a find whose effect depended on the order of a resync

- **Found by** a developer, a model, as a limit of [the finds' decisions](bug-resync-cancels-kept-find.md).
- **Symptom.** Store 2 sells all 40 units. Store 1 finds 3 and receives 20, in a cut that outlasts the hubs. After the restore and the resync,
  the balance is 17 for 20, and the audit passed.
- **Cause.** Store 1 needs no resync, so its find is merged before the lost sale, and is cancelled against the 40 units.
- **Change.** `ProvisionalFinds` keeps the state that each such find met, and adds the changes by other stores' resynced reports, and by imports and
  adjustments while a store is replaying. A new adjustment looks like a repeated one, so it counts too. If that changes the
  cancellation, the resync and the audit name the item until the finding store counts it, also after a second restore.
- **Cost.** Format version 3. While a store is replaying, a shard keeps up to 4,096 finds of each item, and names an item that has more.
- **Test.** `ResyncedCountTest.anUndecidedFindThatDependsOnTheOrderIsNamedUntilARecount`, `anUndecidedFindBeforeARepeatedHubChangeIsNamed`, and
  `regressions/find_misses_later_change.py`.
- **Open.** The balance stays wrong until the recounts: `ResyncedCountTest.anUndecidedFindIsKeptIfTheItemWasSoldOut` is expected to fail.
  Revising the find was not built, because every count and find that followed it would need revising too.
  A repeated import names nothing if no store needs a resync at the item's shard: `aRepeatedHubChangeNamesTheItemIfNoStoreNeedsAResync`.
