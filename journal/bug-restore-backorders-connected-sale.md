# A connected sale got a backorder after a lost reconnection

- **Found by** an independent tester, a model, on real processes, in [the fix for absent stores](bug-absent-store-holds-back-restore.md).
- **Symptom.** A store reconnected in a repository outage, sold while connected, was cut off, and voided the delivery. After the restore the sale was compensated instead of being shortfall.
- **Cause.** No other store had got a directive, so none knew of that reconnection. The shard ended the restore's settlement without the store, and dropped the totals that tell connected sales from those of a cut.
- **Fix.** The totals remain until every missing store has reported, as before that fix. Claims still do not wait for it.
- **Cost.** A store that never connects keeps those totals in the ledger until it is retired.
- **Test.** `AbsentStoreRestoreTest.aConnectedSaleAfterAReconnectionWithoutAWitnessIsNotCompensated`.
