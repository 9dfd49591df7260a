# Failed exports stayed open, and named the wrong cause

- **Found by** an independent tester, a model.
- **Symptom.** After 12 requests during one shard's outage, `GET /v1/export` got 429 although no client had an export. While the repository was
  down, it and `/v1/feed?after=latest` got `no_quorum` after 9 s, with a Java class name as the detail.
- **Cause.** The shards that had answered kept their frozen ledgers until the idle timeout. Each shard's node waited for the backup, and the call
  between nodes reduces every failure to `no_quorum`, which made the endpoint try the other two hubs.
- **Fix.** The endpoint waits for the backup once the shards are frozen, and finishes the export at all of them if its first page fails.
- **Test.** `ExportTest.exportsThatFailAtOneShardDoNotStayOpenAtTheOthers` and `OutputGateTest.exportNamesTheBackupAsTheCauseOfItsRefusal`.
  `refusedExportsDoNotCountAsUnfinished` guards the moved wait, and passed before.
