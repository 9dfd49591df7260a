# The rejoin gate

## Problem

Raft assumes that a disk never forgets. Commit on A and B while C is stopped, stop A, and give B an old copy of its
directory: B and C elect a leader without the commit. The design study reproduced this in three libraries. Yet two intact nodes
must resume after a power cut without the third, so a node cannot simply distrust its disk at every start.

## Telling a copy from the original

| Evidence | Misses | Used |
|---|---|---|
| Inode and birth time | `cp -a backup/. data/`, which overwrites files in place | For each log segment, which catches `rsync` |
| A file named after the start count | A copy taken while the node ran | No |
| Change time of a file that is written once | A rollback below the file system | Yes |
| Peers remember the node's last record number | The case above, since C saw nothing | Yes, for rollbacks |

The change time also moves on `chown` and `chmod`. That false alarm costs one node a catch-up, and a whole group an operator
command. The opposite error loses sales, so the false alarm was accepted.

## When to open

The first plan was to drop vote messages until the node has the leader's commit index. It is wrong twice.

- The node's *acknowledgements* are dangerous too. It may have elected C and forgotten; it then lets the deposed A commit.
  So it stays silent until both peers have told it their terms, as in Viewstamped Replication's recovery.
- An acknowledgement from before the crash may still be in flight. So the target is the leader's last index, not its commit index.

The cost is that a node with a lost disk cannot rejoin while another node is down. That is two faults.

A directory that `init` wrote and an operator copied to its host is a copy too. The gate opens if all three nodes are
formatted and none has ever begun a term. Three *empty* directories never form a group.

## Checks

`RandomFaultTest` passed 3,000 seeds of 60 faults each. Each of these planted bugs was run against the module's tests:

| Planted bug | Failing scenario tests | Failing seeds of 25 |
|---|---|---|
| No check of the directory | 3 | 0 |
| No check of witnessed numbers | 1 | 0 |
| Neither check | 9 | 10 |
| One peer's term suffices | 1 | 0 |
| Votes while catching up | 0 | 5 |
| No fsync of the log | 7 | 25 |
| No fsync of state files | 2 | 19 |
| Every invalid frame counts as torn | 2 | 0 |
| No invalid frame counts as torn | 4 | 1 |
| No flush before a response | 0 | 0 |

The last one survived, so `storesAVoteBeforeItIsSent` was added. The two checks cover for each other in nearly every random
history; only the constructed cases tell them apart.

## A model's review of the rollback test

`detectsARollbackThatOnlyAPeerHasWitnessed` failed during the work on the commit path, and d1a82e9 changed it to roll back a
follower instead of the leader. A model that had not written it reviewed it, and found the replacement **not as strict**: it is a different case, and
the earlier form still passes. The test now runs both cases, with the third node stopped so that both others must sync.

| Planted bug | Earlier form | Replacement | Both cases |
|---|---|---|---|
| No check of witnessed numbers | Caught | Caught | Caught |
| Witnessed numbers are not recovered from the log | Missed | Caught | Caught |
| A follower does not witness its leader | Caught | Missed | Caught |
| A leader does not witness its followers | Missed | Caught | Caught |

## The false alarm was not acceptable

The runbook for rotating credentials ends with `chown -R`. That invalidated all three directories of a store without a sign, and
the next power cut stopped its tills. The marker's metadata cannot tell `chown` from `cp -a` over the existing files: both change
only the change time.

| Evidence in its place | Misses | Used |
|---|---|---|
| The marker's modification time | `cp -a` | Yes. A write sets both times to one value, so existing seals stay valid |
| A running node renews its seal | `chown` of a stopped node | No |
| Open if all three nodes are suspect and agree | A start with two nodes; a whole group restored in place | No |
| A symbolic link, which `cp -a` replaces | Tools that follow links | No |
| A file named after the last record's number, which a copy over the files leaves in place | A tool that also deletes extra files, and keeps inodes and times | Yes |

The file is renamed after every record, without a sync. A limit of one rename in 50 ms was dropped, because it misses a copy from just
before a kill. In a loop of 4,000 writes and fsyncs on ext4, on a busy machine, a rename took 19 µs at the median and 109 µs at p99.
The fsync took 193 µs with renames and 204 µs without. The effect on a sale was not measured.
