# PostgreSQL and Valkey as peers

A ratio against a badly tuned peer says nothing. These are the settings that were tried for `bench store`, with PostgreSQL 18.6
and Valkey 9.1.0, three nodes each, and 256 tills. The 32-core VM was shared with other builds (load average 45 to 115), and
equal runs differed by a factor of two, so only the large differences count.

## PostgreSQL

One item is in half of all baskets. A plain transaction holds its row lock while it waits for the quorum's fsync, so the
store sells about two baskets for each fsync. The procedure therefore commits without waiting, which releases the locks, and
then commits an empty transaction that does wait. The till still gets its answer only when the sale is durable, in one round trip.

| Variant | Sales/s |
|---|---|
| Locks held through the commit, 64 sessions | 1,044 |
| Locks released first, 32 sessions | 7,185; 3,424; 4,740 |
| The same, 64 sessions (chosen) | 6,120; 5,047; 5,014 |
| The same, 128 sessions | 5,401 |
| The same, 256 sessions | 4,283, with five times the p99 |

32 and 64 sessions cannot be told apart. 64 leaves more room for a slower disk.

## Valkey

| Variant | Sales/s | p50 at 33 sales/s |
|---|---|---|
| `WAIT` and `WAITAOF`, no I/O threads (chosen) | 2,278 to 5,132 | 3.4 to 6.8 ms |
| `WAITAOF` alone | 3,688 | 30 ms |
| 2 I/O threads | 1,719; 2,804; 5,993 without `WAIT` | 21 to 36 ms |
| 4 I/O threads | 1,305; 3,308 | 37 to 41 ms |
| `hz 500` | 3,283; 5,158 | 3.9 to 4.3 ms |

`WAITAOF` implies `WAIT`, so the first guess was to drop `WAIT`. Without it the median is the gap between two sales, which
suggests that a replica reports its fsync only when it is asked a second time. I/O threads were the other wrong guess; on an idle
machine they may still raise the saturated rate.

At 33 sales/s the p99 stayed at 36 to 49 ms with either `hz`, and with a second `WAITAOF`. That is a delayed TCP
acknowledgement: the replica's socket to its primary has `TCP_NODELAY` off in this version. With `quickack 1` on the loopback route
of a network namespace, the p99 was 22 ms on a machine that was twice as busy. The benchmark changes no route, so it reports the 40 ms.

Not tried: a client that batches many tills' sales into one `WAITAOF`. It would raise Valkey's saturated rate, as a proxy of its own.
