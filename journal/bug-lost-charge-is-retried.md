# Open: a charge runs twice after its store and the hubs lose it

- **Found by** disaster seed 7149.
- **Symptom.** A charge runs. Its store is rolled back, and the hubs are restored, both from before it. After the resync, the store
  accepts the till's retry as new, and a supplier that cannot deduplicate receives the same key again.
- **Cause.** Neither the store's log nor the ledger has the first request. If no disk has it, no fix is possible. It is not traced
  whether a copy survived in this seed, or whether the retry was only sent before the last copy was destroyed.
- **Test.** `FailingSeedsTest.chargeRetriedAfterARollbackAndARestoreRunsOnce`, expected to fail.
