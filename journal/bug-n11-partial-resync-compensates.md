# N11: a resync of some stores compensated overruns that did not exist

- **Found:** by an independent tester. Spending of a left-out store's delivery and gift card gave a backorder of 20 and a debt of 60.
- **Cause:** a claim waited only for live holders, not for the stores that were still replaying after a restore.
- **Fix:** at version 3, `Settlement` defers a claim of a replayed epoch until no store is replaying. It does not keep its store in
  recovery.
- **Cost and limits:** a real overrun of that epoch is compensated only when every store is resynced or retired.
- **Test:** `IntactStoreRepairTest.claimWaitsForTheStoresThatAResyncLeftOut`.
