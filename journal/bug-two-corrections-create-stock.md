# Two stores' corrections created stock

- **Found by** a developer, a model, in [random histories](bug-correction-keeps-cancelled-find.md) on the ledger alone.
- **Symptom.** Two stores with 3 and 30 units count 30 and 3, and a third sells 20. After both corrections, the balance was 27 for 13.
- **Cause.** The first correction stopped at a balance of 0, and left 14 units unlocated. Only its own store's next correction took those back.
- **Fix.** The remainder is recorded at the item's newest count, and an upward correction takes it from every count since the corrected one.
  A cancellation of a find that stops at 0 is recorded likewise, so that a correction does not restore units that were never removed.
- **Cost.** Format version 3.
- **Test.** `CountCorrectionTest.anUpwardCorrectionOmitsWhatAnotherStoresCorrectionCouldNotRemove` and
  `anUpwardCorrectionRestoresOnlyWhatACancellationRemoved`.
