# A resync repeated a decision for a count that met another record

- **Found by** an independent tester, a model. The fix of [N43](bug-n43-resync-changes-counted-balance.md) caused it.
- **Symptom.** After a restore, the balance was 40 for 60 if a repeated import applied a row that the original had skipped, 98 for 58 if a row
  was left out, and 1,000 for 1,048 if a salvage had added a delivery before the count. The audit passed.
- **Cause.** The decision's change of `unlocated` was added to another change of the record than the original.
- **Fix.** A decision names its change of the record. If that differs, the count is evaluated as one without a decision.
- **Cost.** Format version 3. The result is then not exact for every history, so the resync and the audit name the item until it is counted again.
- **Test.** In `regressions`: `repeated_skipped_row_loses_stock.py`, `omitted_row_doubles_counted_stock.py` and
  `restore_after_salvage_repeats_old_decision.py`.
