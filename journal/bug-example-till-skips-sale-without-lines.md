# The example till skipped a payment without lines

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** `till.py --gift-card CODE=40` exited 0, and did not debit the card.
- **Cause.** It sent an operation only if it had lines or `--return-of`.
- **Fix.** `--gift-card`, `--earn` and `--redeem` also start one.
- **Test.** `regressions/example_till_skips_sale_without_lines.py`.
