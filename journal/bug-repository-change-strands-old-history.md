# A change of the repository stranded the history that a restore had deferred

- **Found by** an independent tester, a model, on real processes, in [the fix that defers it](bug-restore-waits-for-old-history.md).
- **Symptom.** After a restore, `backup enable --url NEW` and a restart, old history got 503 for good.
- **Cause.** The node fetched from the repository of `node.json`, which `enable` rewrites.
- **Fix.** `host restore` records its repository in `archive/restore-source`.
- **Cost.** If that repository moves before all files are fetched, the operator must delete that file.
- **Test.** `HistoryBackupTest.deferredBlocksComeFromTheRestoresRepositoryAfterAChange`.
