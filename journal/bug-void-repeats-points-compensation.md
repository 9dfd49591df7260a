# A declined payment repeated a member's compensation

- **Found:** by an independent tester, a model: `declined_payment_repeats_points_compensation`.
- **Symptom:** a member with a compensated debt of 100 got another compensation of 100 for each sale that earned points and was voided.
- **Cause:** the earned points repaid the debt, and nothing remembered that. Their reversal was a new overrun.
- **Fix:** `RepaidDebts` keeps the highest debt that an account's credits have met, until it spends again. A connected store's reversal restores the debt up to that.
- **Test:** `RepaidDebtTest`.
- **Cost:** one entry in a shard's memory and snapshot for each such account.
- **What remains:** a report does not tell a reversal from a redemption on the roaming allowance. So the reversal, in a cut, of a sale that was merged
  before that cut is still compensated. The fix needs another sum in the reports.
  `aVoidInALaterCutRestoresTheDebtWithoutAnotherCompensation` is expected to fail.
