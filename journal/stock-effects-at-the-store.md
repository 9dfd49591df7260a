# The store records its stock effects

## Problem

In 0.3.0 a store reported a count's absolute quantity, and the shard compared it with other stores' state. The same two logs
ended at a balance of 10 or 3, by merge order. The redesign has the store compute differences (`StockRecord`). That leaves the
question of where the derived sums live: `drawn`, open finds, gains and losses all depend on the record at the operation.

## Options

| Option | For | Against |
|---|---|---|
| Log only the request, and replay for every consumer | No new bytes | A report is summed from a log range on another thread, without state. A migrated store's opening records are in no history, and pruning removes the start of a replay. |
| Log an opening count of every item at the upgrade | A self-contained replay | One history line for each store and item, in the feed too. Pruning still breaks it. |
| **Record the effects with each operation** | Reports, the audit and the salvage sum any range without state | Bytes, wherever the book is negative |

The third was built. A sale from unlocated stock has one effect a line, `drawn` by the line's quantity, so `StockEffectCodec`
writes an effect that repeats its line as one small number. A sale within the record has no effect and no extra byte. The size of
history blocks of real baskets was not measured. Only the salvage replays (`StockReplay`), and posts the difference of two replays, in which an
unknown opening state mostly cancels.

## Decisions within it

- **A void of a delivery or a write-off is a correction.** The next count absorbs it, as it absorbs a corrected count. Undoing by
  the opposite operation cannot be exact: it leaves `drawn`, the peak behind `oversell_limit`, and a later count's difference.
- **Exact minima.** `drawn` is a running minimum, which has no inverse. The first idea, adding the write-off's own `drawn` back,
  is wrong after a sale: book 5, write-off 10, sale 3, void gives -3 instead of 2. Scanning the log inside the state machine is
  unbounded. So each delivery and write-off logs the minima before it, and the void takes `min(before, now + change)`. That is
  exact for a write-off (`StockRecordTest`, 2,000 random histories). For a delivery it is exact if only sales followed. After a
  second credit, or a find above the earlier minimum, `drawn` or an open find can stay too low. The book is always exact.
  [A replay of the item's history](stock-history-replay.md) has replaced this, the bound of 64 counts, and the rule for final finds after a void.
- **The model's one-hour rule had a gap.** It makes any correction correctable again. Count 35, sell 1, correct to 12, count 11:
  the last count then corrects the first, and the record is 10. A correction now leaves that flag as it is
  (`CountTest.aCorrectionAfterASaleDoesNotMakeTheNextCountACorrection`).
- **The found limit renews without a directive.** A directive would be lost or repeated by a restore. The replicated merged
  position lags by up to 30 s, so the leader passes its own in the attempt.
- **Migration.** A record starts with `drawn` 0, as the shard's copy does, and reports the difference at its next operation.
- **64 counts an item** can be corrected. That bounds the memory and the copy of the list.

## Late import rows

A row belongs at the position that the shard had merged at the import, but a cut-off store logs it at the heal. The first version applied it
there, as a count of the row's quantity plus the book's change since. That is right for the book alone. On real processes, a row of 10, a
mistyped delivery of 240 in the cut and its void left 250; a row of 0 and a find of 3 left a shortfall of 3.

| Option | Result |
|---|---|
| Send the shard's sums of finds with the row, and subtract them | Minima cannot be subtracted, and the sums do not show which movement a void undid. Not built. |
| Keep each uncounted item's unmerged operations in the state | Every sale of such an item pays for a rare event. Not built. |
| **Replay the log since the merged position** (`LogReplay`) | No new state. One scan of the backlog for each directive that names a carried item, and one for the void of a movement in that range. Its time was not measured. |

The row's line records the identity of the first operation that it precedes, not a position, because a salvage renumbers positions. If a
salvage's replay lacks that operation, it applies the row at its logged position. `StockReplayTest` compares 200 random histories with
the same ones in which the row is an ordinary count at the earlier position.

## Two rules that were too wide

- **Final finds.** A find was final whenever the shard had answered `exhausted`, also if the store's own record had the units. The balance
  is then too low, as during a shortfall, and its repair brought the sold units back: 30 instead of 0. Only units beyond
  both the balance and the record are final now. If a mistyped write-off has emptied the record too, the find stays final after its void:
  the store cannot know whether the hubs would still have answered `exhausted`.
- **The one-hour rule** ignored hub adjustments. A row of 10, an adjustment of 20 and a true count of 30 gave 50, because the count became
  a correction under the row's stamp. The shard's last stamp cannot end the window, since any item's adjustment raises it. So a directive
  names the adjusted items. A count that precedes that directive is still taken as a correction.

## Failure

Accepting block versions 1 to 4 failed `BlockTest.detectsEveryFlippedBitAndEveryTruncation`: no checksum covers the version byte, so
one flipped bit turned a version into another valid one. Only 1, 2 and 4 are valid now, which differ in two bits each.

## Check of the gates

`golden/v3` was written by 0.3.0's own classes. The present ones write the same bytes from the same commands.

## Cost

`StoreCostTest`: 60,000 sales of 10 lines, all from unlocated stock, which is the worst case. One run each, on a busy machine. The
second column also has the log's hash chain and the reports' request hashes, which were not measured apart.

| | 0.3.0 | Version 4 |
|---|---|---|
| Apply, µs a sale | 8.8 | 9.0 |
| Apply, µs a sale of 1,000 lines | 463 | 766 |
| Event log, bytes a sale | 132 | 154 |
| Snapshot, MiB | 5.3 | 6.1 |
| Backlog's reports, MiB | 0.20 | 1.69 |

The request hashes take 4 bytes for each sale and shard that it changes, which is most of the last row.
