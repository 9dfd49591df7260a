# An election dropped the `Retry-After` of a failed action

- **Found:** by an independent tester, a model, by reading. It was then reproduced on real processes.
- **Symptom:** a supplier answered 403 with `Retry-After: 45`, and the shard's leader was killed. The next charge arrived after 3 s.
- **Cause:** a new leader read `retry_at_ms` only from pending actions.
- **Fix:** each replica tracks the latest `retry_at_ms` of each receiver, and a new leader applies it. It ignores a time that is more than two hours ahead.
- **Cost:** none. No format changes.
- **Limit:** resolving the action clears its time, so a node that then loads a snapshot does not know of the pause.
- **Test:** `OutboxTest.retryAfterOfAFailedActionAppliesAfterAnElection`.
