# Two corrected counts in one cut inflated the oversell limit

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** In one cut, a store twice mistyped and corrected a count, with a sale in between. The default `oversell_limit` became 215 for 95 units, and a
  later cut oversold 96.
- **Cause.** A correction lowers the peak balance at most to its value before the mistyped count. The first correction's decrease was still waiting, so that
  value included the first mistyped gain.
- **Fix.** A count records the peak that remains after the waiting decreases.
- **Tests.** `regressions/two_corrections_inflate_oversell_limit.py` and `WaitingDecreaseTest.twoWaitingCorrectionsRestoreTheOversellLimit`.
