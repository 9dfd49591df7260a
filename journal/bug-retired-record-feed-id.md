# Clearing a retired store's record got a second feed id after a restore

- **Found by** an independent tester, a model.
- **Symptom.** A stock row of 0 for a retired store is repeated after a restore. Its adjustment has another id, so a consumer applies it twice.
- **Cause.** One ledger can apply that row more than once, so the id came from the ledger index and time.
- **Fix.** The id derives from the item, the cleared record and the store's merged position. Format version 3.
- **Open.** A resync or a salvage of that store changes the position, and so the id. Without the position, two clearings of equal records would
  share an id, and a consumer would miss one. `RetiredRecordFeedTest.adjustmentKeepsItsIdIfTheBackupLacksTheRetirement` is expected to fail.
- **Test.** `RetiredRecordFeedTest.adjustmentKeepsItsIdIfTheBackupHasTheRetirement`.
