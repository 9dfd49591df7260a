# K12: excess returns drop out of their list

Found by reading the documented limits. **Open.** No fix was built.

- **Symptom.** Beyond about 8,000 excess returns of a store, or 250 reversals of a sale, `/v1/discrepancies` omits some. It then
  has `unlisted_returns` for that store, so it does not claim to be complete. The history keeps every return.
- **Cause.** The list is in memory, and its limits keep one store from exhausting a hub.
- **Options,** judged by argument. Higher limits only move the bug. Folding a sale's reversals into totals loses the
  deduplication on which repeated scans rely. A fix needs the list on disk, also for missing originals, which have no
  [index file](excess-returns.md), and pages within one entry.
- **Test.** `DiscrepancyTest.listsEveryReversalOfASale`, which is expected to fail.
