# A deferred retry outlived its idempotency key

- **Found by** a model that tested [the deferral of early charges](bug-early-charge-runs-during-recovery.md), which caused it.
- **Symptom.** A deduplicating supplier answered a charge with 503. The store's link flapped, and then stayed cut beyond `--deduplication-hours`.
  The hub made no retry, so the charge became `in_doubt` and never ran.
- **Cause.** The outbox deferred every charge of a store whose last report was not `connected`, also one with an open attempt.
- **Fix.** It defers only charges without an open attempt. Their keys cannot expire, because the window starts with an attempt.
- **Cost.** None.
- **Test.** `OpenChargeAttemptTest`, which fails without the fix.
