# F7: A returning leader ignored Retry-After

Found by an independent tester, a model.

## Symptom

A request arrived 1 s after `Retry-After: 600` (`returning_leader_ignores_retry_after`).

## Cause

A leader read the committed `Retry-After` only of actions that it had not queued in an earlier term.

## Fix

A new leader reads that of every pending action, at its takeover and for the 8 s in which a predecessor may report results.

## Cost

A scan of the pending actions every 100 ms for those 8 s.

## Tests

`OutboxTest.returningLeaderObeysARetryAfterThatAnotherLeaderReceived`.
