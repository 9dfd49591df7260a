# Version 5: the hubs stop once more

## Problem

Release 0.4.0 promised that hubs would upgrade one at a time from then on. Its bug fixes then rewrote the stock rules. Unlike 0.3.0, it also has a
backup repository, whose log has commands of version 4.

## The ledger

| Option | Result |
|---|---|
| Gate each change | Two sets of stock rules for ever, and each missed gate forks a shard |
| **Migrate again, with 0.4.0's jars** | Chosen. The [earlier migration](hub-migration.md) became a table of two releases. The stores see one cut. |

Version 4 needs no expiry of the sessions, because the current ledger loads any of its snapshots. The converted snapshot is now written in the current
format. In the old one, 0.4.0 could have started on it, and appended commands behind a marker that says version 5.

## The repository

The upload needed no change. The migrated log starts after the repository's end, which is the case of a compaction that has passed the upload: the leader
uploads its snapshot first, and writes wait for that. The snapshot keeps the lineage, so the fence still compares the logs.

| How a restore applies version 4 | Result |
|---|---|
| Restore with 0.4.0, and then migrate | Needs both releases' tools during an outage, and fails for a log of both versions |
| `backup restore` uploads a converted snapshot | The operator's machine needs a shard's heap and disk, and a seal of 0.4.0 has no such snapshot |
| **`host restore` replays that part with the old jars** | Chosen. Each host writes a snapshot at the same index, and the old ledger is deterministic. |

These were compared by reasoning; only the last was built. The replayed entries must leave the log too, or a leader would send them to an empty peer.
A seal of 0.4.0 can follow commands of version 5, because the operator's machine is upgraded last. The restore raises such a seal's version.

## Cost

All hubs stop for the migration. A restore of a version-4 log needs the old jars, and replays that log once in the command's process.
