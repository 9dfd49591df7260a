# Restarting a hub node without a scan

The search for [excess returns](excess-returns.md) kept nothing durable, so a restart of any node made all nodes of its hub
decode their whole archive. A checkpoint had been rejected because a node's index depends on other nodes' archives, which a
restore takes from different times. Only the last option was built.

| Option | Verdict |
|---|---|
| Each scanner saves its position | It cannot know what a restored or wiped finder still has. |
| A file of each block's reversals | No decoding for the scan, but every original is still searched again. |
| A checkpoint that the restore procedure deletes | Misses a refill after which a rebuilt store reuses positions. |
| **The finder saves its state with the cursors that it covers, and the scanner verifies them** | A cursor has the time of its last operation. If the scanner's archive differs or is shorter, the finder starts over. |

Index files became append-only, so the checkpoint names a valid prefix of each and needs no log.

## Measured

Thread CPU time of a restart and the next 8 s, in the simulator, on a saturated 32-core machine. One store, generated traffic,
0.5% returns; the range of three restarts.

| Archive | Before | After |
|---|---|---|
| 10 full blocks | 281 to 404 ms | 4 to 6 ms |
| 100 full blocks | 3,973 to 4,030 ms | 25 to 28 ms |

The rest still grows, and was not profiled. By reading: a start lists the file names and loads a checksum for each index file,
and in those 8 s the scrubber verifies up to 80 files. A refill still causes a whole scan.

## What durability exposed

- Restarts had been the only thing that removed the return of an unknown sale. A reversal now has its position, and such an
  entry leaves the list when that is pruned.
- Duplicates are detected by equality, and version 1 omits fields. A void that a node sent before and after its upgrade would
  count twice, and now for ever. A finder with version 1 input saves nothing, and starts over at the next handshake.
