# N55: in doubt says not sent

- **Found by** an independent tester, a model.
- **Symptom.** A shard's leader crashes during the retry of a charge. The `in_doubt` action's detail says "not sent", although
  it may have run.
- **Cause,** by reading. AttemptRules.beginAttempt keeps the previous attempt's detail when it opens a new one, and later quotes
  it as the cause.
- **Fix.** The detail quotes the last result only if its outcome is unknown. That also covers a refused connection after an
  unanswered attempt. Clearing the detail at each attempt would have hidden why an action is still pending.
- **Tests.** `OutboxTest.crashDuringARetryDoesNotQuoteThePreviousAttempt` and `openAttemptIsInDoubtOnceItsKeyHasExpired`.
