# A restore silently lost the salvaged operations of a retired store

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** A lost store was retired before the hubs' backup, and its disk was salvaged after it. After a restore, 40 sold units were back in
  the balance, and the resync and the audit exited 0.
- **Cause.** Only the hubs knew of the salvage, because a retired store has no running log.
- **Fix.** `RetiredSalvages` records the identities of a retired store's salvaged operations in the deployment directory. `audit --dir`, and a salvage
  or a resync of all stores, exit 1 while the history lacks one that was not pruned. Any disk with those operations ends that, as does `--accept-missing`.
- **Cost.** Such a salvage writes to the deployment directory, about 45 bytes for each operation. Each check reads those operations from a hub.
- **Limits.** Another copy of the deployment directory lacks the record. So does a salvage by release 0.2.0, or one that was interrupted and not repeated.
  Two salvaged operations under one reused identity count as one.
- **Test.** `regressions/restore_forgets_retired_salvage.py`. `known_issues/old_directory_forgets_retired_salvage.py` shows the first limit, and is expected to fail.
- **Format 4.** The repository has each salvage step, so `RetiredSalvages` is gone. After a restore from an old copy nothing can detect the loss: the
  balance was 110 instead of 70, and the audit exited 0. `backup finish-restore` now lists every retired store (`regressions/old_copy_forgets_retired_salvage.py`).
