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
- **That mark did not fence.** Hubs on disks from the outage had its last entry, continued the log, and paid a supplier twice. The mark now also
  names an entry from after the change.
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

## Start-up states that were reported as failures

A test ran `backup status` just after a chain's start, and got "hub-2-2 has not opened the repository". The history's upload had run
before the log's, and kept that refusal as its error for a second. A search for the same kind found more:

| Race | Fix |
|---|---|
| The history recorded the log's start, an election or a slow upload as its own error | It records only its own failures. A long wait shows as lag. |
| A deposed leader could answer the progress, with the error of its fence | The answer follows a read barrier. |
| A new chain was "not enabled" until its first command | The leader's own setting counts. |
| `enable` took a history lag of 0 for a finished upload, although none had begun; `verify` did not wait at all | Both wait for `has_first_upload`. |
| The check of `enable` had 10 s a node and 20 s in all, and took a restart or an election as final | The check outlasts its requests, which poll it. A longer timeout alone could not pass the HTTP server's, and would be as slow for a node that is down. |
| The check refused a race without a winner, which a repeated request causes | Only two winners fail it. |
| S3 answers overlapping conditional writes with 409 | The client repeats them. |
| `verify` could list a history pack that a compaction then deleted | It reads the later one. |

`BackupStartTest` fails without the first and the fifth fix. The others were found by reading, and have no test that forces the race.

## Writes under leader faults

`LogUploadTest.leaderFaults...` sends 75 adjustments through uploads of up to 1.5 s, and fails the leader within 1.2 s of each. When
adjustments became staged, too few were answered for its assertion, and its rounds were raised from 25 to 60. That hid the cause: the upload
lengthens the time in which a leader's failure leaves the outcome unknown, and the router repeated no command. It now repeats an adjustment,
whose key lets it run once, at the next leader. The test has 25 rounds again, requires half to be answered, and repeats every key at the end.

| Seeds 1 to 6, of 75 | Before | After |
|---|---|---|
| 201 | 6 to 17 | 43 to 55 |
| 503, because the leader failed | 23 to 35 | 0 to 7 |
| 503, because the upload took over 3 s | 12 to 21 | 4 to 12 |
| None: the node that had the request lost power | 13 to 23 | 11 to 19 |

Other commands have no such key, or come from a command-line tool that repeats them. A client still repeats those.

## A rollback of less than one upload

Hubs on disks that end at the repository's last entry look the same in two histories: the lost hubs stopped there, or they merged
reports for up to a second more. Only a store that got such an answer knows. Release 0.3.0 took its report again, without checking its slices.

| Option | Verdict |
|---|---|
| The store stays partitioned until an operator restores the hubs | The first choice, so that no stolen store could partition the chain. It was a regression: 0.3.0 recovered by itself. |
| Reset only that store | The lost second also has grants to other stores, and compensations whose ids a reader may know. |
| **Begin an incarnation on the store's word, once the fence has passed** | The shard then has all that a restore would have, so it is that restore. An interval of 10 minutes bounds the abuse. |

If the shard leaves its repository first, nothing proves that it has every output, and it is treated as rolled back without one.

A rollback that lost only a grant moved no merged position. A first probe, with the repository up, always ended clean. With the repository
down (`LostGrantTest`), no report revealed the rollback, and the chain could not sell its stock although every store was connected. Comparing
directive numbers is not enough, because the shard uses them again. A directive now has its time, and a report repeats that of the last one applied.

## A listed compensation that a restore loses

A read of compensations did not wait for the backup at all, so a loss of the hubs within a second could lose one that a client had seen. If
a credit then covers the overrun, it is not written again. The read now waits for the upload for up to 1 s.

That left a repository that is down or slower, in which the read must still answer (P5). From today's records it cannot
be decided in general: the hubs merge store 1's overrun and then store 2's delivery, or the reverse, and both stores log the same events. But
another record could decide it, so it is no impossibility. [returned-compensations.md](returned-compensations.md) adds that record.

## Disks from before a change of the repository

The mark fences only once the old repository is up, and only if a hub has lived to write it. Otherwise reverted hubs served stale reads for good, or, once
the unmarked repository returned, continued its log and paid a supplier again. The second case was found by reading, and was the worse one.

| Option | Verdict |
|---|---|
| Supersede on any other repository of the chain whose log is no prefix | Not built. One wrong mount of a repository from before a lossy restore would stop healthy hubs. |
| Supersede when a store reveals a rollback and the repository is down | Not built. A faulty store could stop all reads, and it does not cover a repository that has returned. |
| Give each configuration a secret, and reveal those that have ended | Not built. Disks from several changes ago need a list in every report. |
| **Number the changes, with a keyed hash; the stores and the new repository keep the last** | Chosen. About 20 bytes in each report and reply, by the encoding, and only in a chain that has made a change. |

The key is the first repository's id, which every disk that can be affected has. A lossy restore counts as a change of a new incarnation, so it outranks
those of the lost ledger. A change is published once the new repository has it, or else a restore from that repository could supersede itself.
Actions from before a process's start now wait 8 s with a repository too. Before that, the fence released them before any store had reconnected.

Two leads were real:

- **Another URL of one repository.** The replicas marked the log that they still wrote, so a restore was refused until the leader's next segment. Comparing ids
  is wrong, because a copy has the same id and must be marked. A probe object that is written at one URL and read at the other decides it.
- **A `backup disable` while the hubs were down** recorded the deployment as disabled, which made the restore lossy. It now reads the status first.

A third was not: a rebuilt store starts correctly after a restore of the hubs (`RestoreDuringRebuildTest`, which passed without a change).

## What a rollback leaves

Without a repository, the audit no longer lists the requests of a shard's preserved branch. `EscrowHistoryForked` still fires.

`StallMarker` stays, against the first plan: without it, an ordinary crash of a store's leader would need an operator.
