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
- **The model's one-hour rule had a gap.** It makes any correction correctable again. Count 35, sell 1, correct to 12, count 11:
  the last count then corrects the first, and the record is 10. A correction now leaves that flag as it is
  (`CountTest.aCorrectionAfterASaleDoesNotMakeTheNextCountACorrection`).
- **The found limit renews without a directive.** A directive would be lost or repeated by a restore. The replicated merged
  position lags by up to 30 s, so the leader passes its own in the attempt.
- **Migration.** A record starts with `drawn` 0, as the shard's copy does, and reports the difference at its next operation.
- **64 counts an item** can be corrected. That bounds the memory and the copy of the list.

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
