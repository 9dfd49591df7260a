# A repeated row from before the upgrade undid later sales

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** Under 0.2.0, the hubs were backed up, and a row restated a connected store's record of 100. After the upgrade, the store sold 30 units.
  A restore and the repeated row gave a balance of 100 instead of 70. The audit named the item.
- **Cause.** [An earlier fix](bug-missed-stock-row-doubles-unnamed.md) infers for every store that it missed a row if its record shows no correction.
  Below format version 3, a received row that equals the record leaves no trace either.
- **Fix.** The store reports whether the backup precedes its first outcome at version 3. The shard then applies such a row at the backup's position.
- **Cost.** A merged record has a new field. The audit still names the item.
- **Limit.** If the store did miss such a row, what it moved between the backup and its cut counts twice. The store's state does not tell the cases apart.
- **Test.** `UpgradedChainRepairTest.repeatedRowThatEqualledItsRecordBeforeTheUpgradeKeepsLaterSales`, which fails without the fix.
  `missedRowThatEqualsItsRecordBeforeTheUpgradeHasItsOriginalEffect` shows the limit, and is expected to fail.
