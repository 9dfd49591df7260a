# Moving a shard's replica

## Problem

A chain starts with many shards and gains capacity by spreading them over more hosts. Until 0.4.0 a hub node could only be replaced
under its old host name, with an empty disk. The shard then had two copies for as long as the ledger, the archive and the statement
index took to refill. A new name needed new files and a restart at every hub node and at every store of that home shard.

## How the new process catches up

These options were compared by reading the code. Only the last was built.

| Option | Why it was or was not chosen |
|---|---|
| Stop the old node, start an empty one | Two copies during the whole refill. It remains as `--lost`. |
| A Raft learner, then a membership change | A `NodeId` is a hub and a shard, and "the other two" is built into the rejoin gate, the archive's replicated position, the audit and the action log. A fourth member changes all of them, and needs a format gate. |
| A silent second process with the same id, which follows the snapshot and archive protocols | Every response would have to find the right process. The action log, retained pages and later additions each need their own path. |
| Copy the running node's files, and start on that | The files are from different moments. Raft's log tolerates that, but the archive's journal and RocksDB are only built for a crash. |
| **Copy in passes, retire the old node, copy the last changes** | As in the live migration of a virtual machine. It knows no format, so the indexes arrive too, and the result is the directory of a clean stop. |

The price is a handover with two voters, like a restart. The old disk stays whole during it, and lacks only the commits of those seconds.

The last copy is exact, so the new node could be trusted and vote at once. It passes the rejoin gate instead, because the old node may itself
have been catching up, and the gate is the path that the simulation tests. So a peer that fails during the handover stops the shard until it
returns. The command therefore begins the handover only when all three replicas are ready.

The files travel over the peer port, under mutual TLS. HTTP would have been simpler, but any admin token could then read a hub's raw data.

## Fencing the old process

| Option | Misses |
|---|---|
| A marker in the old data directory | A rolled-back or lost host. It is still used, so that a restart stays retired. |
| `revoke-node`, through the credentials files | It needs a copy to every host, which a cut-off store does not get |
| **A generation in the certificate, revoked by the move table** | Nothing, once both peers have saved the table: the old process is then in no quorum, and an external action needs a commit |

A refused process would go on serving stale reads, so its peers answer its handshake with the table, and it retires.

## Addresses

| Option | Why it was or was not chosen |
|---|---|
| DNS, with a name for each node | Stores are told to use IP addresses, and a local cluster has none |
| In the ledger, sent as a directive | Only store leaders get directives, other shards' nodes get none, and a restore would rewind it |
| **A signed table that nodes exchange on each connection** | Independent of Raft. The signature lets any node pass it on, and keeps a stolen node or token from revoking others. |

A move is `from` and `to`, not only the new address, so that a node which dials a proxy keeps doing so. A chain without moves sends nothing.

## Measured

One run on a deployment of `init` on loopback, with one shard of 50,000 items and 1.5 million accounts (42 MB), and a load average of 48 on 32 cores.
The shard's leader, which was also the store's gateway, moved while one till sold about 100 times a second.

| Step | Time |
|---|---|
| The first pass, 39 MB | 0.8 s |
| Handing leadership over, and the snapshot, while the old node still votes | 1.1 s |
| From its retirement to the end of the last pass: 17 MB, nearly all that snapshot | 0.9 s |
| The commit and the table | 1.2 s |
| Loading the ledger, and the rejoin gate | 2.2 s |

So the shard had two voters for 4.3 s. All 2,884 sales were accepted in the mode `connected`, the slowest in 79 ms. The last pass and the load grow with
the snapshot, and the last pass also reads each changed file at both ends. A full-size shard and a large archive were not measured.

`check-history local --moves --stores 2 --tills 3` passed seed 1 (420 s, 6 moves) and seed 2 (600 s, 10 moves), with every kind of interruption.
In seed 1 the interruptions had only random delays, which can miss the short handover. Since seed 2, half of them wait for it.

## Wrong guesses

- The marker was first a JSON file. The history checker flips bits in any file of a data directory, and a damaged marker has no safe default, so its name now holds its values.
- A retired process first answered 404 for the hub API, which a client takes for "no such item". It answers 503.
- A move back to an earlier host finds that node's old, still trusted directory. With `--lost` it would have voted on it. A standby now marks its directory as incomplete when it starts.
- The thread that changes a process's role was started by a background thread. Linux passes a nice value on, and an unprivileged process cannot undo it, so the new node's loops would have had the lowest priority. Found by reading a compiler warning, not measured.
- Installing the next generation's files beside a retired process could make it active on its old data. A process keeps the generation with which it started.

## Found by a tester

No run lost or repeated a sale, a hub write or a charge. These defects were shown on real processes:

| Trigger | Result | Change |
|---|---|---|
| `revoke-token` after `--prepare` | Its list of hosts lacked the standby's, so the moved node accepted the revoked token | One method adds the standbys for every change of credentials |
| `backup enable` after `--prepare` | The standby's `node.json` kept the earlier setting, however often it was exported | `writeBackupSetting` rewrites it too |
| A deployment directory from before another move | The peers refused its table after the commit, so the move could be neither finished nor cancelled | The command reads their tables before the copy |
| A peer is lost during the last pass | The command committed anyway, and the shard stayed down until a promotion | It waits for both peers before the commit, so `--cancel` restores the quorum |
| A node starts on a directory from before a restore, such as a standby's copy with `--lost`, or any old copy | It had witnessed higher record numbers than the restored logs had, so the leader closed its own gate, and the shard stayed down | A restored log begins at its term times the gap of 2^24. Forgetting a copy's witnessed numbers instead would have hidden a real rollback. |

A peer's disk that was lost after the commit needed a promotion, until [the copy inherited its source's trust](bug-peer-loss-stops-moving-shard.md).

## Not done

A store that misses the moves of all three of its gateways, after their old processes are gone, needs its files from an operator. It could
also be told the other shards' addresses, but those can move too. The copy has one request of 4 MiB in flight, which also limits its load on the old node.
