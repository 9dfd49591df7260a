# A restart point exceeded one Raft command

- **Found by** an independent tester, a model: `rebuild_exceeds_command_size.py`.
- **Symptom.** A store with the most orders and pending lines, and the longest texts, never started after its rebuild. No node logged why.
- **Cause.** Only the tills were split. The rest was one command of about 20 MB, above the limit of 12 MiB, and its failure was dropped.
- **Fix.** From version 5, a restart point above 1 MiB is committed as `RestartPointPart`s, which the state collects and its snapshot keeps. A failed commit is logged.
- **Test.** `LargeRepairTest.rebuiltStoreGetsMoreOrdersAndPendingLinesThanOneCommandHolds`.
- **Cost.** One commit for each MiB. A new leader starts at the first part again.
