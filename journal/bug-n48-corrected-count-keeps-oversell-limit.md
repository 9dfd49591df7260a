# N48: corrected count keeps oversell limit

- **Found by** an independent tester, a model.
- **Symptom.** A count is mistyped upwards, and corrected. The default `oversell_limit` stays inflated for a week.
- **Cause,** by reading. Item.getOversellLimit uses getPeakBalance, which the correction does not revert.
- **Fix.** None yet.
- **Test.** `corrected_count_keeps_oversell_limit.py`, which is expected to fail.
