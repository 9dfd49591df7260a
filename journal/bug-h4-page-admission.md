# H4: list reads cost stores their leases

**Found by** an independent tester, a model.

**Symptom.** 500 clients read pages of 10,000 items from a shard's leader. None got 429, 1,603 of 2,592 reads got 503,
and a healthy store was not connected in 30 of 92 samples.

**Cause.** Pages are read and rendered on the ledger's event loop, and nothing limited how many were queued there.

**Fix.** `PageAdmission` wraps every list of the ledger's API. A node runs reads of 20,000 rows at a time, counted by
`limit`, queues 640,000 more, and answers the rest with 429. A read that waits for another node gives up its share after
200 ms, so that reads without a quorum do not block stale ones.

**Cost.** A node serves at most two pages of 10,000 rows at a time, even if the lists are short.

**Test.** `PageAdmissionTest`.
