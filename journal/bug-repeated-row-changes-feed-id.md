# A repeated stock row's adjustment got a second feed id

- **Found by** an independent tester, a model.
- **Symptom.** A row lowers a record from 100 to 70, and is repeated after a restore. A consumer of the feed applied the loss twice.
- **Cause.** The adjustment had no count id, so its feed id came from its ledger index and time.
- **Fix.** The id derives from the row's store, item and quantity. Format version 3.
- **Limit.** A row that clears a retired store's record can apply more than once, so it has [another kind of id](bug-retired-record-feed-id.md).
- **Test.** `ResyncedCountTest.aRepeatedImportRowKeepsTheFeedIdOfItsLoss`.
