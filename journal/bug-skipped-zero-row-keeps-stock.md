# A restore dropped an open store's row of 0

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** After a backup, a row set a store's record from 100 to 0, and the store received 30 units. The hubs were restored while it was stopped,
  and the row was repeated. After the store's resync, the balance was 100 too high, and the audit passed.
- **Cause.** [An earlier fix](bug-cleared-record-deducts-late-sales.md) skipped a row of 0 for a store that no resync had reached, because the store
  might have been retired after the backup. Nothing recorded the skipped row.
- **Fix.** That condition is reverted. Only a store that the shard knows to be retired has its row of 0 skipped until its final report.
- **Cost.** A retired store's row that is repeated before `store retire --lost --from`, against the runbook's order, deducts its sales twice again.
  The shard cannot tell the two stores apart when the row arrives. Ordering the row after the store's merge [failed too](bug-cleared-record-deducts-late-sales.md).
- **Tests.** `RestoreOutageTest.repeatedRowOfZeroAppliesToAnUnreachableOpenStore` and
  `StockRecordTest.anImportRowOfZeroAppliesToAStoreThatRestoredHubsHaveNotExamined`.
