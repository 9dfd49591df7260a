# N78: a restore swaps the keys of two charges under a reused sequence

- **Found by** an independent tester, a model.
- **Symptom.** A rolled-back store's till reuses a sequence for another invoice of the same supplier and amount, and both run. The
  hubs are restored from before both. After the resync and the salvage, the first invoice is `in_doubt` under a key that the supplier
  has never received. An operator who checks that key and retries pays the invoice twice. The audit passes.
- **Cause.** Since the fix of N65, the plain key went to the charge that was merged first, and the restored shard merged the two in the
  other order.
- **Fix.** The key of a charge that its store records at format version 3 always includes `reference` and `business_date`, if it has
  either. The report and the history's block carry that fact, so every ledger derives the same key in any order.
- **Rejected.** Choosing the key by the shard's version would change every replayed key after a restore from before the upgrade.
- **Cost.** One flag for each operation in a block, which 0.2.0 ignores, and a second lookup for each charge.
- **Open.** Two charges that were both recorded before the upgrade still depend on the order.
- **Open, and new with this fix.** If a store and the hubs both lose a charge that was sent but not answered, and the till's retry is
  recorded on the other side of the upgrade, the retry has another key. No node has the first attempt, so none can choose its key. The
  fix stays: this needs a request in flight at a double loss around one upgrade, whereas the old bug was permanent.
- **No key suits both cases.** If the lost charge was another invoice under that sequence, the disks and the new request are the same, but
  the released key would make a deduplicating supplier drop the new invoice. `otherChargeUnderAnIdentityLostBeforeTheUpgradeGetsAnotherKeyAndFeedId`
  is that run, so it and the expected failure cannot both pass.
- **Tests.** `regressions/restore_swaps_charge_keys.py`; `UpgradedChainRepairTest.chargeFromBeforeTheUpgradeKeepsItsKeyAndFeedIdAfterARestore`,
  and `chargeRetriedAfterARollbackAcrossTheUpgradeKeepsItsKeyAndFeedId`, which is expected to fail.
