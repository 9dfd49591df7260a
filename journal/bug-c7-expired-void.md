# C7: a voided sale was accepted once its void had expired

- **Found by** an independent tester, a model.
- **Symptom.** A till's unsent sale was voided from another till. Sent more than seven days later, it got 201.
- **Cause.** Only the void's record refused the sale, and the till's expiry watermark follows only its outcomes.
- **Fix.** From format version 3, `EarlyVoids` keeps such an identity in the snapshot until the watermark covers it. Raising the
  watermark to each expired void was rejected: one mistyped sequence would refuse all of a till's sales a week later.
- **Cost.** Up to 16,384 identities in the snapshot. Beyond that, the oldest does raise its till's watermark.
- **Test.** `IdentityTest.aVoidStillRefusesItsSaleAfterTheRetentionPeriod`.
