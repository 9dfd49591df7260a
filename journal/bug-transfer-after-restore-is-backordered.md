# A connected transfer after a restore got a backorder

- **Found by** disaster seed 3 of the simulation, after an unrelated change had shifted its timing.
- **Symptom.** After a restore, a connected store transferred 3 units that other stores had sold. They got a backorder instead of being shortfall, and the audit failed.
- **Cause.** Until a restore is settled, `SumApplier` leaves it to `RestoredBacklogs` to tell write-offs from sales. But it passed only a backlog's write-offs there, so a later
  one counted as a sale. An absent store keeps the restore unsettled.
- **Fix.** Only a backlog leaves that division open. A later write-off is a decrease at once, and joins the totals, so that no other store's claim takes it either.
- **Cost.** None.
- **Test.** `AbsentStoreRestoreTest.aTransferOfSoldGoodsIsNotCompensatedWhileAStoreIsAbsent`, and that seed.
