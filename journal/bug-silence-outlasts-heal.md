# `silence_ms` showed the whole cut just after a heal

**Found by** a tester (a model): a store in `recovery` with current figures had a `silence_ms` of 19.8 s, for up to 2 s.

**Cause.** The mode came from the ledger, and the age from a sample of the leader's links that preceded the heal.

**Fix.** A sample in which the store is still partitioned gives null, which the manual defines as very old.

**Test.** `AvailabilityTest.silenceOfACutDoesNotOutlastTheHeal`.
