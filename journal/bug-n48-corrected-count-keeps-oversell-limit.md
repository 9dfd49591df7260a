# N48: corrected count keeps oversell limit

- **Found by** an independent tester, a model.
- **Symptom.** A count is mistyped upwards, and corrected. The default `oversell_limit` stays inflated for a week.
- **Cause,** by reading. Item.getOversellLimit uses getPeakBalance, which the correction does not revert.
- **Fix.** A count that takes back the gain of its store's previous count lowers the peak by that quantity, but not below the peak
  before the gain. That also holds after a sale or an hour, because a lower limit is safe whether or not the gain was real.
- **Cost and limits.** Format version 3. A real loss after a count's real gain lowers the limit by a third of the loss. A mistyped
  delivery still raises the peak.
- **Test.** `CountCorrectionTest.aRecountLowersTheOversellLimitThatAMistypedCountRaised` and
  `regressions/corrected_count_keeps_oversell_limit.py`.
