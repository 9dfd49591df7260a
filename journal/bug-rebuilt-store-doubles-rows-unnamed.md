# The audit missed doubled rows of a store that was rebuilt from its disks

- **Found by** an independent tester, a model.
- **Symptom.** After a restore, product and account rows were repeated while the store that had made the hubs skip them was stopped.
  After `store rebuild --from`, stock was 100 for 50 and points were 200 for 100, and the audit passed.
- **Cause.** A store's import dependencies mark those rows, and only a running store supplied them.
- **Fix.** After it has merged a replaying store's stopped logs, a repair copies their signups and first quantities. `retire --lost --from`
  shares that step. The rows still double, which remains a known issue, but the audit names them.
- **Cost.** One more scan of each stopped log. It includes signups from before the backup, so by reading, the audit also names
  an account that a till signed up and release 0.2.0 then imported.
- **Test.** `RestoreKnownIssuesTest.productAndAccountRowsThatDependedOnAStoppedLogAreNamed`.
