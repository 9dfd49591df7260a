# I2: pruned operations were skipped without notice

**Found by** an independent tester, a model.

**How it showed.** At a node that started from an old copy, the feed skipped 683 of 720 sales. A refilled node answered
404 with `pruned_through` 0 for a pruned sale.

**Cause.** The feed looked for a pruned block only in the first file, but a node that was behind appends its peer's
pruned block. `pruned_through` came only from the checkpoint, which a node polls every 10 s.

**Fix.** `OperationScanner.findPrunedPosition` reads the headers of the extents that an answer covers, after the read.

**Cost.** One more header read for each such extent.

**Test.** `CompleteReadTest.nodeThatLacksTheCheckpointReportsThePrunedBlockThatItFetched`.
