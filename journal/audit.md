# Audit, retention and the rebuild of a store

## A consistent cut

The ledger and the archive are never at the same position while stores sell, and shards differ among themselves.

| Option | Verdict |
|---|---|
| Page through balances and history over HTTP, and repeat until nothing moved | Never ends on a chain that sells, and 216 million sales are hundreds of GB of JSON. |
| Freeze each replica, and sum the archive to the positions that it includes | Chosen. The ledger's copy-on-write pages make the freeze cheap, and only sums cross the network. |

Two cases broke the first version on paper or in the simulation. The ledger creates a gift card before its store logs
the issue, so issues are summed beyond the cut, and a card without one counts as unsettled. A delayed duplicate of the
first step reopened a finished session with a newer replica; later steps now name the ledger index that they expect.

The 720 million slices are compared as one linear hash for each store and shard. That finds a difference, but does not
name the key.

## Where the checkpoint lives

A checkpoint file on each archive node would need its own replication and repair, and a block of sums would need the
transfer protocol to replace history that a node already has. In the ledger, Raft and snapshots do that work. The cost is
a few bytes of ledger state for each key that the pruned history touched.

## Rebuilding a store

| Question | Options | Choice |
|---|---|---|
| The new position | The highest known one plus 1; a new range | A new range. The lost store may have acknowledged positions that no hub heard of. |
| Archived identities | Replay their outcomes; mark them expired | Expired. The archive has neither refusals nor gift-card codes, so a replay could not give the first answer. |
| How the store learns this | A file written at format time; a Raft command from the hubs' reply | The command. A replica that is wiped later would lack the file, and diverge. |
| Merged operations that the archive lacks | Keep reports in the ledger until archived; book the audit's remainder | Book it. The first costs ledger memory in every storm. The second could hide an unrelated difference, so it applies once, and only at a shard that had reports beyond the archive. |

The first version opened claims in the rebuild command. In a test of restored hubs, store 1's payment with a gift card
was merged before store 2's issue of that card, and the member got a compensation for a debt that never existed. Claims now
wait for the new store's first report.

## Pruning and wrong clocks

A prune first trusted each block's last time. A clock that went back made new sales old, and one time in the future
stopped pruning until that date.

| Age from | Verdict |
|---|---|
| The hub's receipt time | Needs a new file, which a hub with a replaced disk lacks, so that hub could prune nothing for a whole retention period. |
| The store's times, without those that go backward or lie in the future | Chosen: it reads only the headers. It first missed a clock that was behind from the store's first operation; the ledger's time of the store's first connection now starts the series. |

The pruned block's header keeps each till's highest sequence. Without it, a rebuilt store applied a pruned sale again.
