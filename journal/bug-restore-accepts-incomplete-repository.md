# `verify` and the restore accepted an incomplete repository

- **Found by** two independent testers, models, on real processes.
- **Symptom.** (1) The hubs were lost after `backup enable --url` had uploaded the log, but not the history. The restore exited 0, without a retired store's sales.
  (2) The repository had lost the segments in which `milk` was created. After the restore, the new item `caviar` took its index, all sales of milk were booked as
  caviar, and the audit passed.
- **Cause.** The log and the history were each checked only against themselves. A lossless restore trusted the end of the log, and compared only the catalogs' sizes.
- **Fix.** Three layers:
  1. Each segment has the positions that the history must reach, and each pack the index that the log must reach. A lossy seal lowers both.
  2. Every reset has the store's items beyond the restored catalog, its accepted intents, and the highest backed-up index that it was told. If the shard
     lacks one, it begins a lossy incarnation. The skus are compared from the catalog's size at the first restore that a store has missed.
  3. New items wait for the first reset, if a store was connected at the end of the log. After a lossy restore they wait for all, and a forced retirement does not end that.
- **Rejected.** The ledger's confirmed positions as the requirement: they pass the backup during a stall, so a lossless repository would be refused.
  Refusing new items until every store has reset. It was built, and closes the open case below. But one cut-off store then stops head office after each lossless restore,
  which `RestoredWritesTest.newItemsDoNotReplaceOneThatAStoreKnows` and `HubRestoreTest.cardAndAccountAreRestoredWithoutTheirStore` forbid.
- **Cost.** About 6 bytes a store in each segment before compression (by arithmetic). A store decodes its unmerged intents for every reset. One faulty store can make a restore lossy.
  A copy of a repository that was taken while the hubs ran may need `--lossy`.
- **Open.** If only cut-off stores know the lost item, a new one can still take its index. No balance of it changes, but those stores cannot reset with its shard. If their home
  shard is another, it takes their history, which then names the new item. `verify` compares a log only with its own shard's history, so it misses the loss of one shard's log that only
  another's history shows. A second tester found both. `aStoreWithAnotherItemAtAnIndexReconnects` is expected to fail.
- **Tests.** `IncompleteRepositoryTest`. Two tests changed. `ResetTest.invalidResetChangesNothing` has the same cases, with the unknown item last, because that now also begins an
  incarnation. `LossyRestoreTest.unfinishedLossyRestoreMakesTheNextRestoreLossy` read `ResetRequest.is_lossy`, which is now always set; it checks whether a new item is refused instead.
