# N65: a charge under a reused sequence never ran

- **Found by** an independent tester, a model.
- **Symptom.** A rolled-back store's till used a sequence again, for another invoice of the same supplier and amount. The salvage
  put both in the history, but the supplier got only the first, and the audit passed.
- **Cause.** The shard's record of known charges, and the idempotency key, omitted `reference` and `business_date`.
- **Fix.** From format version 3, the record has both. A charge that differs from it gets an action, whose key includes them. Other
  keys are unchanged: a restored ledger must derive the key under which the lost one sent a charge, at whichever version.
- **Cost.** Which of the two has the plain key depends on their order, so after a restore the second is `in_doubt`.
- **Charges of version 2** have no reference in their record. When one is first repeated, which takes a repair, each node reads all
  actions once, and keeps 16 bytes of hashes for each charge. The duration of that scan was not measured.
- **Tests.** `OldCopySalvageTest.chargesThatDifferOnlyInTheirReferenceBothRun`;
  `RestoresTest.replayedChargeUnderAReusedIdentityIsInDoubt` and `chargeThatReusesAnIdentityFromBeforeTheUpgradeIsKept`.
