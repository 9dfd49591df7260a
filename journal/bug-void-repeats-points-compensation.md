# A declined payment repeated a member's compensation

- **Found:** by an independent tester, a model: `declined_payment_repeats_points_compensation`.
- **Symptom:** a member with a compensated debt of 100 got another compensation of 100 for each sale that earned points and was voided.
- **Cause:** the earned points repaid the debt, and nothing remembered that. Their reversal was a new overrun.
- **Fix:** `RepaidDebts` keeps the highest debt that an account's credits have met, until it spends again. A reversal restores the debt up to that.
  At first only a connected store's did, because a report did not tell a reversal from a redemption on the roaming allowance. From format version 5, it has
  the sum `reversed`.
- **Test:** `RepaidDebtTest`.
- **Cost:** one entry in a shard's memory and snapshot for each such account, and about six bytes in a report for each account with a reversal.
- **Limit:** a store of 0.4.0 reports no such sum, so its reversal in a later cut is compensated.
