# The backup's log, fence and restore

**Problem.** A restore from a day-old copy needed an operator to repeat requests, and the ledger to infer what it had merged. About
43 of 71 known issues came from that. The repository now holds every entry behind an output. [docs/backup.md](../docs/backup.md) has the rules.

## Decisions

| Question | Options | Choice, and why |
|---|---|---|
| Where the URL lives | `node.json`; replicated state | Both. `backup disable` must work on running hubs, and one hub without the setting must not open the gate, so the mode is replicated. A local cluster's directory must be movable, so an empty replicated URL means that of `node.json`. A seal resets the URL to empty, because the repository may have moved. |
| Hubs that see different directories under one path | Trust the operator; a random repository id in the replicated state | The id. Otherwise each leader would fill its own directory, and every restore would be short. |
| The incarnation's number | A counter; the wall clock, at least the last one plus 1 | The clock. One tar file restored twice would reuse a counter's value, and the stores would not reset. |
| A second `backup restore` | Nothing; another seal | Another seal. Hubs may have run from the first one while the repository was down. |
| A host that is restored after the others run | Fill it untrusted; refuse | Refuse. The log's end cannot tell that from a forgotten seal, after which three untrusted nodes would wait without a message. |
| Finding the log's end | List 7 days, at least 600 pages of S3; probe by doubling; list from the last snapshot | From the snapshot, whose key holds a sequence. Probing would stop at a hole. |
| A snapshot's files | Whole; content-addressed chunks; chunks named after their first snapshot | The last. It needs no hash of the unchanged record file, and retention cannot delete a chunk of a running upload. Sharing ends daily, so damage does not last. |
| A follower's gate | The replicated `confirm_backup`; a call to the leader | The call. A confirmation is itself an entry, so a follower would wait for its index forever, or an idle shard would write forever. |
| Threads | The node's background pool; a pool of its own | Its own, so that a hung mount cannot stop snapshots. |

## What was wrong at first

- **The chain id.** It was a hash of the gift-card secret, which hubs do not have: all chains looked alike. The operator's command now supplies it.
- **An empty chain id** then matched any chain, so a repository from a plain `PUT /v1/backup` could be restored into another. No id is empty now.
- **A repository that the hubs had left** looked complete, and a restore from it lost writes silently. Every replica now appends an empty segment that says so.
- **A hole in the log.** A leader checked only that its last segment existed. A test deleted segments, the leader wrote on after them, and the
  restore failed. It now lists all segments since the snapshot every 10 s, and uploads a snapshot if one is missing.
- **Reads before the fence.** Disaster seed 267: reverted hubs refused an import with a final 400, from a read in the moment before they were
  superseded. A process's first reads now wait for the fence, for at most 1 s, because reads must not depend on the repository.
- **The check of `backup enable`.** Every hub node raced three creations of one key. SeaweedFS 4.18 is correct, with one winner in each of 20 races of
  8 writers, but those took 192 s on a busy machine. Now one node races four, and the others read that object and create one of their own.

## What it costs

`BackupLatencyTest`, on virtual time, with 20 ms to a hub and 25 ms between hubs. Medians of 21, in ms:

| Duration of an upload | Signup | Borrow |
|---|---|---|
| No backup | 71 | 93 |
| 2 | 98 | 93 |
| 50 | 146 | 93 |
| 400 | 497 | 93 |

A signup pays one upload and one more commit.

Real processes: `escrow bench peak --items 20000 --rate 300 --prefetch on` on 3 stores and 1 shard with 25 ms between hubs, and a directory on the
same disk. Other work kept the 32 cores at a load of 50 to 150, so latencies were not comparable. Two runs each, over 40 s:

| | CPU time of the three hub nodes | Log | History |
|---|---|---|---|
| No backup | 17.7 s, 18.3 s | | |
| Backup | 18.3 s, 18.5 s | 9.4 and 9.8 KB/s, in 1.9 and 2.7 segments a second | 13.2 and 13.3 KB/s |

The difference in CPU time is about that between two equal runs. A full chain's rate and snapshots were not measured. The S3 client adds 8.6 MB of
jars, whose classes load only when a hub opens an `s3:` URL.

## What the fence cannot decide

Hubs on disks that end at the repository's last entry look the same in two histories: the lost hubs stopped there, or they merged
reports for up to a second more. Only a store that got such an answer knows, and it stays partitioned until the hubs are restored. Release 0.3.0 took its
report again, without checking its slices. Beginning an incarnation on one store's word was rejected: a stolen store credential could then partition the
chain. So `ShardForkTest.theStoreStillHasTheSale` now follows the restore runbook.

Without a repository, the audit no longer lists the requests of a shard's preserved branch. `EscrowHistoryForked` still fires.

`StallMarker` stays, against the first plan: without it, an ordinary crash of a store's leader would need an operator.
