# A salvaged issue or signup got no card or account

- **Found by** disaster seed 8370.
- **Symptom.** A salvage counted a pending gift-card issue as accepted. The history had it, but the ledger had no such card, so the audit failed.
- **Cause.** Its time was within a gap, so the rebuild took it for merged. A shard can merge past an intent without accepting it, for
  example when the intent has expired.
- **Fix.** From format version 3, a rebuild also sends the intent of a salvaged operation that it takes for merged. The shard creates the
  card or account if that is absent.
- **Cost.** A rebuild that reads the whole history sends the intents of all salvaged operations again.
- **Limit.** Such a signup is not listed as a duplicate if its account exists. The salvage prints its till and sequence.
- **Tests.** `RepairKnownIssuesTest.issueInDoubtFromBeforeAGapCreatesItsCard` and `signupInDoubtFromBeforeAGapCreatesItsAccount`.
