# Review: work and memory that grow with history

**Question.** Which tasks of an event loop, Raft commands and retained structures lack a bound, at 1,800 stores and a year of history? A model read the code below. Only the rows with a
test or a script were run. The ledger's stock rules and allocation, the backup, the statement index and Raft itself were not read.

A year is taken as a fifth of the peak rate: 200 million sales and 6,400 blocks a store, and 225 stores a hub node. Figures for it are arithmetic, not measurements.

## Fixed

| What | Grew with | Bound now |
|---|---|---|
| [A salvage's replay](bug-late-salvage-exhausts-heap.md) | Every later line, in memory | 400,000 operations |
| [Searches for identities, voids, counts and open orders](bug-searches-decode-history.md) | Decoding the history | Its headers, and the blocks that match |
| [A restart point's command](bug-restart-point-exceeds-command.md) | Orders and pending lines | 1 MiB a command |
| [The overflow of reversals](bug-large-orders-block-discrepancies.md) | Valid pickups and returns | Excess returns only |
| [A store's steps for undos](bug-counts-exhaust-store-heap.md) | Items times 256 | 128 MiB |
| [A cut's report](bug-pickups-in-cut-delay-merge.md) | Lines of pickups and voids | One sum an item; voided lines are compressed |
| [A filtered list of actions](bug-action-filter-scans-history.md) | All actions, on the ledger's loop | 4,096 a query |
| [History behind an open order](bug-open-order-stops-prune.md) | For ever | Pruned, up to 1 MiB of orders |
| [Accounts and cards of a store](bug-gift-cards-cut-store-off.md) | For ever, until the store was cut off | 429 for those requests only |
| [Pruned identities of pickups](bug-pruned-pickups-hide-later-ones.md) | Every pickup, until the set covered most hashes | No effect on new pickups |

## Bounded already

| What | Bound |
|---|---|
| The ledger's other lists and searches | A page of 8 MiB, or 5,000 to 16,384 scanned items |
| A rebuild's command at a shard | Fragments above 4 MiB. A used restart point drops its lists. |
| Undo logs, staged reports, directives | The two memory limits |
| A store's tills, early voids, intents, charges, pending lines and orders | The limits of docs/store.md |
| A store's copies of compensations | Its retention period |
| The extents of a history, on the event loop | A view of 8 bytes a file |
| A pruned block's item blocks (a tester's lead) | Refuted: the prune starts another block at 4 MiB of headers, so it does not reach 12 MiB |
| A lookup of an absent key in `RecordFile` (a tester's lead) | Count differences are now in lists outside the buckets. 3 million entries a year and shard add 12 reads. Version 4's differences remain in their buckets. |

## Still growing

None of these runs on an event loop, except where that is said.

| What | With | At a year | Why it stays |
|---|---|---|---|
| A late salvage's scan, while the tills wait | The history since the fork | 2 billion lines for a disk that is a year old | The replay needs every movement of its items |
| `--confirm` of a count or of goods in hand | The whole history | The same | It needs the item's record from its start |
| Each search, and a lookup by identity | The headers | 6,400 small reads | |
| Blocks of earlier releases | Decoded by each search for voids or orders | Until they are pruned | They have no index |
| An audit and a prune | The history since the checkpoint | | By design: prune from a timer |
| The checkpoint of the reversal index | One entry for 32,768 positions | 1.4 million entries, rewritten every 30 s | A prune shortens it |
| Block files | One directory | 1.4 million files | The same |
| The list of rebuilds, on the ledger's loop | Three entries a salvage | Thousands | |
| Failed actions, also resolved ones | In memory | 600 bytes each | They count against the store's limit |
| A store's blocked accounts and cards | Those that it has met | 8 bytes each | |
| A store's event log in a long cut, or an outage of the repository | Its duration | | See below |

## Leads and limits that were not changed

| Case | Verdict |
|---|---|
| A store's disk fills while the repository is down | Deleting the log would give up the only copy outside the hubs. Refusing sales near a full disk would keep a leader whose own disk alone is full, where it now exits and another leads. Neither was built. The outage also stops every hub write, and `EscrowDiskAlmostFull` fires first. |
| Counts sent back to back get no backpressure, and the lease lapses | Not attempted. The store keeps selling, and merges once they end or the limit is raised. |
| An intact old disk whose operations are all pruned has them listed as `pruned_history` | Confirmed by reading, and kept: a 32-bit hash does not prove that a request is the pruned one, and the listing loses nothing. |
| A void of an earlier sale after the salvage of an old copy is refused | Kept. The lost branch may have voided it in a gap, so the void would restock it twice, and a void that is accepted twice breaks its promise. A return is a new operation, which the hubs compare with the sale. |
| Only some shards have merged an operation that no disk holds | Not attempted. A shard has only sums of whole reports, so none can retract or complete one operation. Every report would have to carry the other shards' parts. |
| An order's end is lost in a cut | No record decides it: a store that was lost before the pickup leaves the same disks. |
| A disk from the middle of a long cut is listed as `sealed_gap` | Not attempted. Hashes of all requests would add 4 bytes a sale for each shard to a storm's reports. A chain hash for each 1,024 events would still list up to 1,023 operations of each disk. |
| A store of 0.3.0 forks all three archives differently; the salvage refuses forked archives | Not attempted. [Forked archives](archive-forks.md) has why the automatic repair was withdrawn. |
