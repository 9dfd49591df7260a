# A restore read each object four times, one at a time

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** The log of 20 s took over a minute to restore from S3 with 20 ms a request.
- **Cause.** Every read was serial, and so were the shards. `host restore` verified the repository twice before it copied it.
- **Fix.** `BackupRepository.readAll` keeps 32 objects in flight, for up to 8 shards at once. The seal records the snapshot that it has verified, so a node reads and checks each
  object once. The small blocks of the packs are merged concurrently, and the launcher gives a restore the optimizing compiler.

All figures are from one run each on a shared machine with 32 cores, at load averages of 60 to 200. The tester's script, with about 450 signups in 600 segments:

| | `backup restore` | `host restore` of one node | Requests |
|---|---|---|---|
| Before | 25 s | 49 s | 2,524, one at a time |
| After | 4 s | 5 s | 1,317, up to 32 at once |

`HistoryRestore` alone, on synthetic sales of 225 stores in a directory with 25 ms added to each request. A cell has the times of the verification and of the copy.

| | 675 blocks, 22 million sales | 1,000 packs of a second at the peak rate, 7.4 million sales |
|---|---|---|
| Serial reads | 29 s, 36 s | 36 s, 112 s |
| Concurrent reads | 2.8 s, 5.1 s | 7.8 s, 89 s |
| And the optimizing compiler | 4.6 s, 7.2 s | 4.2 s, 42 s |
| And concurrent merges | 2.5 s, 4.4 s | 2.3 s, 11 s |

The wrong guess was that latency is the whole cost: with concurrent reads, one thread's merging of the packs still took 89 s.

- **Open: the full chain restores in 10 minutes only with a short history.** By extrapolation from the last row, with 8 shards at once and no limit of the network, the most packs (16,384)
  take 4 minutes for both steps, and each day of blocks at a quarter of the peak rate 50 s. That is 10 minutes for a week, and about 30 for 30 days, which are also 1 TB for each hub and for the seal.
  [Hubs now serve before their old history is back](bug-restore-waits-for-old-history.md).
- **Cost.** `host restore` finds damage from after the seal only while it writes, so its directories must then be emptied. A restore holds up to 32 objects and about 150 MB of small blocks for each shard.
- **Test.** `ReadAheadRepositoryTest`.
