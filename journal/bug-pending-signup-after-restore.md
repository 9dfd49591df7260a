# A signup that was pending during a restore duplicated a lost one

- **Found by** a model that read the code. The simulation reproduces it; it was not run on real processes.
- **Symptom.** After the backup, store 1 signed up an account, while store 2's signup of it had not reached the hubs. The restored hubs accepted store 2's too.
- **Cause.** `Accounts.decideIntent` expires no intent of a replaying store, because the lost ledger may have accepted it before that store's rollback.
  That also skipped the check for lost accounts.
- **Rejected.** Expiring the signup would lose such an acknowledged account.
- **Fix.** The shard does not merge that report while it collects the stores' evidence, or while a store that is ahead awaits the resync's first step.
- **Cost.** A store with a pending signup stays partitioned for up to 10 s after a move, and until the resync after a restore.
- **Limit.** The shard does not wait longer for a cut-off store, or one of release 0.2.0. A duplicate of their signup is listed as a discrepancy.
- **Tests.** `PendingResyncTest.signupThatIsPendingDuringARestoreDoesNotDuplicateALostOne` and `signupThatIsPendingDuringAMoveIsDecidedWithoutAResync`.
