# A stock import in a cut stalled the healed store

**Found by** a tester (a model). With a backlog of 300,000 sales of 10 lines and 60,000 rows, the store's sales took 2 to 12 s each for 70 to 95 s
after the heal, its leader changed, and it missed the 60 s of recovery.

**Cause.** Rows apply at the position of the cut's start, so the store replays the later movements. It did that in the state machine, for each directive
of at most 2,048 rows: directives times backlog, on the event loop of all three nodes.

**Fix.** `ImportReplays` keeps one replay for each shard, of all its uncounted items. Before a directive that would read more than 256 records, the leader
commits batches that only tell every node to advance that replay by 4,096 lines, so sales commit in between. Shards share a scan. The replay is a
cache, and is dropped after 60 s without use. Commands of version 4 keep their scan, since it omits the movements of an item that a restart point has cleared.

| Option | Why not |
|---|---|
| Only cache the replay | One scan still stalls all three nodes for seconds |
| The leader replays in the background, and commits the result | The replay's state would need a format, and a way to append the tail |
| The leader commits the positions of each row's operations | A popular item is in most baskets |

**Result.** The same scenario at a load average of 50 on 32 cores, one run: connected after 10 s, and the slowest of 128 sales took 0.48 s.

**Cost.** A node that restarts between two directives reads the backlog at once, while the other two commit. Later directives of that shard, such
as a grant, wait for the steps.

**Test.** `LateImportTest`.
