# The history's backup

## Problem

A restore replays each shard's log, which has sums but no operations. Stores delete old events, and consumers have read
the feed, so the history needs its own backup (R19, R20, R48, R50, R52). It must never be ahead of the restored cursor:
the shard could then accept another branch of a store than the archive holds.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How far to upload | (a) Keep each session's cursor as of the backed-up index. (b) Sample the archive's positions, then wait until the log is backed up through the present. | (b). A store uploads only what its home shard has committed, so (b) implies (a) with no new ledger state. It also covers salvaged operations, which lie beyond every cursor, and which (a) would have to exempt. The wait needs a read barrier: without one, a deposed leader passes its own gate with an old index. |
| Whose history | The leader's, or what two hubs have | Two hubs. Otherwise the repository could hold a salvage step that only a lost leader had, and the next attempt would write other operations at those positions. |
| The index | A manifest of all objects, or names alone | Each pack repeats every store's end position, and block names hold their ranges. A new leader reads one pack. A manifest of 400 days would have an estimated 2.6 million entries a shard. |
| Compaction | The design's daily upload of changed files, or of position ranges | Ranges, after 16,384 packs. Hubs cut files at different positions, so after an election every file would look changed. A count of packs needs no clock, and bounds a new leader's listing. |
| Pruned blocks | Named like other blocks, or by the end of the pruned history | By that end. With plain names, two leaders that cut one pruned range differently could each delete the other's objects. |

The cost is that each operation is uploaded twice. It was not measured here.

## A repository that loses objects

The first version trusted its cached last pack. A test on real processes removed a repository's newest 3 s of objects: the
leader wrote the next pack after the hole, its status stayed clean, and every later restore was refused. The leader now
checks its last pack each second, and continues from the repository's if that is missing. A loss between that check and
the write still leaves a hole, so it also lists all packs each minute, and replaces an incomplete series by a compaction.

## Limit

Nothing in the history's objects shows that a last pack has existed. If the newest packs are deleted after the hubs are lost,
the repository verifies as an earlier state. The stores upload that range again unless they have deleted it, and the audit fails if
they have.
