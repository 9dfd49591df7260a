# The feed

## Problem

Other systems need every change of the ledger once, but 1,800 stores and the shards have no common order, and a store
that was cut off delivers hours of old operations.

## The cursor

| Option | Verdict |
|---|---|
| A time | It skips a cut-off store's operations. |
| Each hub's order of arrival | Small, but not valid at another hub. |
| A log of position vectors in the ledger, with the cursor an index into it | Small. But it adds a Raft command every second and records for ever, and a restore of the hubs loses it. |
| Named consumers, with their positions in the ledger | A consumer could not save the cursor in its own transaction. |
| **The vector itself** | Chosen. By arithmetic it is 10 KB for 1,800 stores, beside 800 KB for a page of 1,000 sales. No hub holds state. |

The limit of the request line rose from 4 to 16 KiB for it. A truncated vector would parse, and repeat entries, so it has a checksum.

## Reading speed

Two stores and two shards on loopback, with about 120,000 sales of one store from `escrow bench store`, and one client that reads
every page. Ten cores were shared with other work, at a load average of 24 before and 16 after, so compare the two page sizes
within a row. A page ends at 25,000 lines, about 2,500 sales.

| Operations a second | History, `limit=1000` | History, `limit=10000` | Feed, `limit=1000` | Feed, `limit=10000` |
|---|---|---|---|---|
| Each page decodes its block from the start | 39,000 | 64,000 | 34,000 | 64,000 |
| A page leaves its decoder for the next | 80,000 | 96,000 | 65,000 | 82,000 |

The peak of 60,000 sales a second therefore needs parallel consumers to leave any slack, which `sources` allows.

A wrong guess: the profile of `export` showed 30% of its samples in regular expressions, but skipping those that
cannot match saved only about 4% of its 8 s of CPU for a million accounts, and no wall time. It fetches, parses and writes one
page after another; overlapping those was not tried.

## Starting from an export

A consumer had to replay the whole feed. A frozen shard knows each store's merged position, but a store reports to each shard
separately, so the shards' balances match no single position of that store. A cut makes the difference last for hours, and the
history between those positions is then often at the store alone. Only the chosen option was built.

| Option | Verdict |
|---|---|
| Roll the shards forward to the highest position, or back to the lowest | It needs that history, so one cut-off store blocks every export. |
| Sum the archive like the audit | Exact at any position, but it reads all history since the checkpoint. |
| Publish each shard's positions, and let the consumer filter | Every consumer would have to know which shard has a key. |
| **The cursor starts at the lowest position and carries the others** | Chosen. The feed lists what the export already has of such an operation, with the audit's `HistorySums`. No replicated state. |

A gift card's issue is the exception: the shard creates the card before the store records it, at no position. So the consumer skips
the issue of an exported card. The frozen views stay in memory, and pages interleave the shards, so that no keep-alive is needed.

A wrong guess in the test: filtering a store's messages to one shard did not make the shards differ, because its gateway forwards all
reports. The test now stops that shard.

## Compression

The server writes responses without Netty's encoder, and its pipeline may run on the ledger's thread. So Netty's
`HttpContentCompressor` runs in an `EmbeddedChannel` on threads of low priority. One page of ten-line sales, through `curl` on
loopback at a load average of about 100, had these sizes at level 1. The times (50 to 680 ms) were noise, and other levels were not tried.

| Coding | Bytes |
|---|---|
| None | 1,874,445 |
| gzip, which the Java client uses because the JDK has it | 308,371 |
| zstd | 187,106 |

## The Kafka connector

| Decision | Rejected option |
|---|---|
| The source partition is the reader's index, and the offset has its sources. | The sources as the partition: a changed range would silently start again at 0. |
| The start is a cursor. | `latest`: Connect stores an offset only with a record, so a restart before the first one would skip entries. |
| A page is a transaction, and all its records have the new cursor. | The new cursor on the last record alone, which a filtering transformation can drop. That remains for workers without transactions. |
| Hedge after 3 s. | The till client's 150 ms, which a healthy page can exceed. |

With the default `transaction.timeout.ms`, both workers that were killed in the first test left a transaction open in the offsets topic.
Their successors waited for 63 s each before they started a task, and the test took 250 s. The documented settings use 10 s.

One of three runs then hung after the broker's crash, for a cause in Kafka 4.4. The broker, which was also the controller, restarted before
its former registration was fenced, and began to abort the timed-out transactions. At the fencing it skipped their markers, because
"these partitions are likely deleted already". The open transaction in the offsets topic blocked every task's start. The test now has
a separate controller, and restarts the broker once it is fenced.

`KafkaConnectorBenchmark` ran on 32 cores that were shared with other work. Each round is a new connector that reads the whole backlog.

| Load average | Sales a second meanwhile | Entries a second, by round | Worker's CPU for an entry, last round |
|---|---|---|---|
| 125 to 152 | 6,100 to 9,600 | 62,000; 69,000; 78,000; 79,000 | 14 µs |
| 95 to 107 | 6,900 to 9,100 | 40,000; 66,000; 88,000; 99,000 | 12 µs |
| Falling from 950, after a stall of the machine; 190,000 entries, and no final comparison | 0 | 56,000; 126,000; 143,000 | 16 µs |

So the goal of 120,000 beside sales is missed on that machine. The rate was still rising with the JIT's warm-up. A reader has one request
in flight, and the hubs decode and compress at low priority, which a busy machine penalizes. More than four readers, readers at different
hubs, and an idle machine were not tried.
