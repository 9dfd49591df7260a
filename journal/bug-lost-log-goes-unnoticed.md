# A repository's lost objects went unnoticed in two more cases

- **Found by** independent testers, models, on real processes.
- **Symptom.** The repository had lost its newest log and history. (1) A store that had been cut off all along reset first, so a new item took a lost one's index, and the history
  named it for the lost item's sales. (2) A lost adjustment counted as no loss if every store had had an election since.
- **Cause.** (1) Any store's reset confirmed the end of the log. (2) Only a store's leader knew the backed-up index, in memory.
- **Fix.** (1) Only an [awaited](bug-absent-store-holds-back-restore.md) store's reset does. (2) The last directive of each reply has that index, and the store commits it.
- **Cost.** About 6 bytes in a reply with directives. New items wait if no store that was connected at the loss has reset.
- **Open.** The first store to reset was connected at the end of the log, but cut off before the item's creation. It has the same disks as after a loss of the hubs at that time.
  Only refusing new items while any awaited store is absent closes that, which stops head office after every restore with one absent store.
- **Tests.** `IncompleteRepositoryTest.aStoreThatWasCutOffDoesNotConfirmTheEndOfTheLog` and `aStoreRevealsALostAdjustmentAfterAnElection`, `regressions/lost_item_sales_enter_history_as_new_item.py`.
  `RestoredWritesTest.newItemsDoNotReplaceOneThatAStoreKnows` required new items while the only store that was connected at the loss was absent. The hubs and the other stores have the
  same disks there as in (1), so that case now asserts 503, heals the store, and keeps its other steps and assertions.
- **Review.** Another model found that this lost the case of new items while only a cut-off store knows one. `newItemsDoNotReplaceOneThatOnlyACutOffStoreKnowsOnceAnAwaitedStoreHasReset` has it again.
