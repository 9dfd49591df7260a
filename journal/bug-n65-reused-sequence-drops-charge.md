# N65: a charge under a reused sequence never ran

- **Found by** an independent tester, a model.
- **Symptom.** A rolled-back store's till used a sequence again, for another invoice of the same supplier and amount. The salvage
  put both in the history, but the supplier got only the first, and the audit passed.
- **Cause.** The shard's record of known charges, and the idempotency key, omitted `reference` and `business_date`.
- **Fix.** From format version 3, the record has both. A charge that differs from it gets an action, whose key includes them. Other
  keys are unchanged: a restored ledger must derive the key under which the lost one sent a charge, at whichever version.
- **Cost.** Which of the two has the plain key depends on their order, so after a restore the second is `in_doubt`.
- **Left.** The record of a charge from before version 3 has no reference, so a charge that reuses its identity is still dropped.
  The actions have the reference, but no index, and every rebuild repeats many known charges, so each would scan them all.
- **Tests.** `OldCopySalvageTest.chargesThatDifferOnlyInTheirReferenceBothRun`,
  `RestoresTest.replayedChargeUnderAReusedIdentityIsInDoubt`. `chargeThatReusesAnIdentityFromBeforeTheUpgradeIsKept` is expected to
  fail.
