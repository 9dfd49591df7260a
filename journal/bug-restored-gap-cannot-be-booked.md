# A gap cannot be booked again after a restore

- **Found by** an independent tester, a model, in disaster seed 400806 of the simulation.
- **Symptom.** A backup had a sale in its balances but not in its archive, and the store's rollback destroyed the sale. A salvage booked that gap. After a
  restore of the backup and a resync, every audit reported the difference, also with `--book-gaps`. The balances were right.
- **Cause.** `LedgerComparison.hasLostOperations` compares the shard's cursor with the end of the history. The resync had extended the history into a later
  generation, so no gap was seen. `/v1/discrepancies` makes the same comparison.
- **Open.** No fix was attempted. The history shows only the last operation of the gap's generation, and a cursor usually follows that without any loss. Taking that
  for a gap would let the booking hide real differences. An exact fix needs the store's restart points to keep its earlier gaps.
- **Test.** `RestoredGapTest.gapIsBookedAgainAfterARestore` is expected to fail.
