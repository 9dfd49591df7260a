# N51: clock jump breaks correction

- **Found by** an independent tester, a model.
- **Symptom.** A store's clock jumps by over an hour between a mistyped count and its correction. The correction is booked as a
  loss.
- **Cause,** by reading. RecentCounts.takeCorrectedCount compares the store's recorded_at_ms. By reading, a failover to a skewed
  node does the same, and an import row (hub clock) needs only a constant skew.
- **Fix.** None yet.
- **Test.** None.
