# The first repository's create-if-absent was never checked

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** `backup status` and `verify` passed on an S3 server that ignores `If-None-Match`, on which the log has no fence.
- **Cause.** Only `backup enable` raced creations, and a chain from `init --backup-url` never runs it.
- **Fix.** Each process that leads with the repository of `node.json` runs that race once, and its status has the failure. The uploads continue, because an unfenced backup is better than none.
- **Cost.** Five requests for each such process.
- **Test.** `RepositoryFaultTest.theStatusNamesAFirstRepositoryThatCannotFence`.
