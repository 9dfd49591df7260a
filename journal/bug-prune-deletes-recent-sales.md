# A prune deleted sales within the retention period

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** `prune --retention-days 7` deleted 20 sales that were two minutes old. The audit passed.
- **Cause.** `Pruner` judged a block by its first and last operation. A salvaged operation, or one from a clock that was set back,
  can end a block that has recent ones in the middle.
- **Fix.** It reads the time of every operation. A maximum in the header would not have covered the blocks of earlier releases.
- **Cost.** A prune decodes each block that it deletes once more.
- **Test.** `AuditTest.aNewSaleIsNotPrunedBecauseItsBlockStartsAndEndsWithOldTimes`.
