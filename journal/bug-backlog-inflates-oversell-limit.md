# A loss and a delivery in one report inflated the oversell limit

- **Found by** an independent tester, a model.
- **Symptom.** A cut-off store counts 0 of its 90 units, and receives 90. The default `oversell_limit` became 60 for 30.
- **Cause.** The report's credits raised the peak balance before the earlier count's decrease was applied.
- **Fix.** Each count's decrease also lowers the peak, but not below the peak at the count's position. Format version 3.
- **Test.** `CountCorrectionTest.aLossAndADeliveryInOneReportKeepTheOversellLimit` and `regressions/backlog_inflates_oversell_limit.py`.
