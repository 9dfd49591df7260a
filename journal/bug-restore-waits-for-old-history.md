# No hub served until a restore had read all history

- **Found by** an independent tester, a model. [Concurrent reads](bug-restore-reads-serially.md) left about 30 minutes for 30 days of the full chain, and 1 TB for each hub.
- **Cause.** The archive, the audit, the statements and a salvage all assume that a store's history has no hole.
- **Fix.** They still see none. A restore writes a manifest of the old block objects, `DeferredFiles` adds them to the archive's index, and a read fetches its file first.
  `DeferredFileLoader` fetches the rest. A fetch that fails goes to the scrubber, which asks the peers.

| Option | Verdict, by argument |
|---|---|
| Mark the old history as pruned until it is back | Every reader would need to tell the two apart, and the feed would skip it for good. |
| Empty files, which the scrubber repairs | One fsync for each of 150,000 files, and a 503 for every first read. |
| **A manifest for each store, and reads that fetch** | Chosen. No reader changes. |

`HistoryRestore` alone, for one shard of 225 stores, from a synthetic repository with 25 ms a request and blocks of 32,768 sales. One run each, with 4 of 32 shared cores at a load average of 140:

| History, at a quarter of the peak rate | Block objects | Read by each step | Verification | Copy |
|---|---|---|---|---|
| 1 day | 4,950 | 450, or 190 MB | 0.7 s | 5.5 s |
| 30 days | 150,075 | The same | 1.1 s | 5.4 s |

So the old history no longer sets the duration. The packs of the last 4.5 hours still take up to 4 minutes for both steps, by the earlier extrapolation.
**Not measured:** the full chain's snapshot and its 15 minutes of log, the stores' resets, and the background fetch. So the goal of 10 minutes is plausible, and not shown.

- **Cost.** A restore no longer finds a damaged old block, only a missing one. The hubs depend on the repository until they have fetched all. At most 8 reads wait for it, and
  a further one fails.
- **Tests.** `HistoryBackupTest.aRestoredNodeServesBeforeItHasReadTheOldBlocks`, `deferredBlocksAreFetchedAcrossAnOutageAndAPowerLoss` and `aRestoreNamesAMissingOldBlock`.
