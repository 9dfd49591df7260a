# E8: connection resets raised a false fork

**Found by** an independent tester, a model, on real processes.

**Symptom.** A node was down while its peers' connection was reset 300 times. After its return the audit reported a fork.

**Cause.** A snapshot records 256 ranges. A history that was too old to compare was preserved as a proven fork.

**Fix.** It goes to `preserved/TIME-unverified/`. A store node compares that with the group's event log, as it does a
damaged log, and deletes it if the group has its last event.

**Remaining.** A shard node keeps the directory for the operator. So does a store node whose last event has expired at its peers.

**Cost.** None.

**Test.** `ForkTest.preservesAHistoryThatIsTooOldToCompare` has one more assertion.
