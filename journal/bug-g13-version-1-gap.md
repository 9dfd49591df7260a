# G13: a gap that release 0.1.0 left was merged twice

**Found by** an independent tester, a model.

**How it showed.** Release 0.1.0 rebuilt a store whose last report had no history. After the upgrade its disks were salvaged. Stock and a
gift card were debited again, and the supplier got a charge under a second key.

**Cause.** Version 1 kept no event at the shard's cursor, and `PageEvidence` assumed nothing without one.

**Fix.** A log's operations in such a gap count as merged if the log continues the history, and they were recorded before that rebuild.

**Cost and limits.** Nothing can prove that the disk has the merged branch, so the operations are still listed as uncertain. One that
release 0.2.0 has already added again is not subtracted.

**Test.** `PageEvidenceTest`.

## Format 4

The exact salvage fills a sealed gap only from a log that has the gap's last event, and version 1 kept none. So it listed the operations as
`sealed_gap`, and neither decision was right: `--confirm` counted them twice, and `--reject` left them out of the history.

| Option | Verdict |
|---|---|
| Compare the log's sums with the booked ones | The ledger keeps booked sums for all stores together, so two gaps defeat it. |
| 0.3.0's rule: the log continues the history, and precedes the rebuild by its clock | A clock would decide what was merged. |
| **The log has the history's last operation, reaches the gap's end, and has not recorded after a detected rollback** | Chosen. Any other log is still unconfirmed. |

What remains is undecidable. In one history the found disk is the store that reported the gap. In the other it is a copy from after the last
archived operation, which recorded as many other events in a cut. The ledger has the same cursor and no event, and the first needs the operations in the history only.

A second cause appeared only on real processes, once the first was fixed: the balances were right, but the supplier got a second key. The page
stages a charge at its original position, by which version 1 remembers it, and the reconciliation added it again at its new position.

**Test.** `Version1GapTest`.
