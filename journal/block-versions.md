# Blocks have versions

## Problem

A block does not wait for the backup, so a restored shard takes blocks from the stores' resets. It had to guess whether a store's block was
one that it had lost or one that it had lifted: the block won if the store had applied more directives than the shard had issued, unless the unblock
followed the last restore. Both halves were wrong.

- `second_restore_undoes_unblock.py`: a lost *grant* put the store ahead, and a second restore made the unblock an old one.
- `restore_lifts_repeated_block.py`: import rows after the restore raised the shard's directive number above the store's.

## Options

They were compared by argument.

| Option | Verdict |
|---|---|
| Stage blocks until they are backed up | A product recall would wait for the repository. |
| Compare with the directive number at the restore | Fixes only the second script. A fence reuses numbers, and a pending block is applied without one. |
| The write's time | A restored hub whose clock is behind would lose its unblock to an earlier block. |
| Incarnation and Raft index | A rolled-back shard keeps its incarnation until a store reveals that, and reuses indexes meanwhile. A staged creation also gets another index at its replay. |
| Each item's own version in the directive | A fence sends all blocked items to every store, which would grow from about 3 to about 20 bytes an item. |
| **Incarnation and a shard-wide stamp, one for each directive** | Chosen |

The stamp is `max(previous + 1, the request's time)`, so it rises whatever the clock does, and time only orders two branches of one incarnation. A directive says "these
items were blocked at this stamp". The store adds its session's incarnation, and the shard needs a version only for an item's last
unblock. An unblock of an item that is not blocked counts too: that is how an operator lifts a block that the shard has lost and not yet recovered.

## Stores of format 3

Such a store records no version. It cannot adopt an incarnation either, so its blocks are all from incarnation 0, and an unblock since a restore
is later. My first version let the block prevail over every other unblock, which made the plainest case worse than before: a store that is cut off
while the item is unblocked. But the log records that case. If the backup has the expiry of the store's last epoch, no lost directive can have reached it.
Otherwise the block stays, because a wrong block costs sales and a wrong unblock sells a recalled item
([the two histories](undecidable-cases.md)). That would have applied for ever to a block from before the upgrade, so the shard sends its list again at a store's first report of version 4.

## Tests

The model store of the ledger's tests returned no blocks in its reset, and `ResetTest.blockOfTheLostLedgerEndsAtTheFence` asserted the
loss of a block that a real store brings back. The model now returns them. `RestoredBlockTest` replaces that test and
`LossyRestoreTest.blockAtAStoreDoesNotUndoALaterUnblock`. With the old rule put back, its two ports of the scripts failed. Its 100 random schedules passed
with either rule, so they only guard against regressions.
