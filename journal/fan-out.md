# Sending an import to 1,800 stores

## The problem

The import of 400,000 products and 12 million accounts took 122 s without the allowances, and lost 5,152 leases. Catalog pages were
65% of a leader's loop, because it read and encoded them again for each store. The allowances were another 52 GB, for which a hub's
budget of 1 Gbit/s needs 139 s. No benchmark imported into a chain that was selling, so `bench import` and `bench hub --import-at-peak`
came first. Every figure below is one run.

## The catalog

| Option | Verdict |
|---|---|
| Stores fetch it like the allowances | Not built. Allowances change, and stay outside a store's Raft log. Items never change, and must enter that log in order with the grants that name them. A directive that waited for a fetch would need a second set of timers. |
| The leader caches encoded pages | Part of the choice. Alone, it sends 4.7 GB of barcodes to the gateways, two thirds of it between hubs. |
| **The leader sends each gateway a segment once, then its id** | Chosen. Windows, markers and the resumption from a store's catalog size stay as they were. |

A gateway that lacks a segment cuts the reply short, and the ordinary resend includes the content. So there is no fetch protocol.
The catalog and the allowances share the column codec of history blocks and the token bucket, but not the transfer.

## Bytes

| Bytes an account, 8 shards | Version 1 | Compressed columns | Gaps counted in the shard's keys |
|---|---|---|---|
| Consecutive numbers | 2.07 | 1.11 | 0.54 |
| One number in ten, as with a check digit | 3.07 | 1.65 | The same |
| Random 19-digit numbers | 7.2 | 6.2 | The same |

The allowances alone have about 0.4 bytes of entropy. **The last column helps only dense numbers, which the benchmark has.** By
arithmetic, numbers with a check digit would take about 95 s to import, and random ones several minutes. Counting raises the
decoding of a page from 11 to 61 µs, and a redemption in a cut decodes one page of each segment.

Pages were already encoded once and resumable across hubs. Three things were not as described:

- A store that lagged into a merged file fetched all of it, and could find its cursor in the next merge by then. Hubs now keep the
  files that they last merged open, and serve whichever is smaller.
- A store repeats its request after 2 s, so a slow link carried copies. A gateway now ignores a request whose answer may be in transit.
- A storm changes an account several times, and each second published it again. Holding the changes for 20 s, at a budget of 2.5 Gbit/s,
  released them during the upload of the history, and expired 2,500 sessions. The hold is now 30 s and the budget 1.5 Gbit/s.

## One real store on 3 Mbit/s

`bench import --items 20000 --rate 200`, with each store node on its own VM. These are the figures of products and accounts.

| Build | Time, s | Refused sales | Longest wait, ms | p99 and calm p99, ms |
|---|---|---|---|---|
| Before (d9bfc53a) | 107 | 79 | 1,270 | 76, 8.7 |
| Segments and compressed pages (8b232cb8) | 61 | 0 | 979 | 51, 12.3 |
| Paced products, and allowances in messages of 32 KiB (44c3fc60) | 70 | 0 | 220 | 15.8, 9.3 |
| Counted gaps, and 2,000 products a command | 50 | 0 | 387 | 17.4, 11.0 |

The first two p99s are partly the benchmark's fault: it built its rows on the tills' threads. Unrelated changes lie between the rows too.
At the default 33 sales/s, the last build had a p99 of 14.5 ms, against a calm 15.6.
What remains at 200 was not traced. A page is one commit of 34 KB, and young collections took up to 26 ms while the catalog grew.

Pacing has a price: 400,000 products take at least 16 s, and 4 million 160 s in place of 93. Issuing pages only as a store acknowledges
them would adapt to each link, but its window alone delays a grant by half a second at 3 Mbit/s. It was not built.

A block waited behind the same pages, for longer than the 3 s after which its request answers. Every reply now carries it.

## 1,800 emulated stores at peak

| Run | Products and accounts | Stock | Deliveries |
|---|---|---|---|
| 1: segments, compression and pacing | 86 s, 600 leases lost | Stopped after 460 s | |
| 2: counted gaps, pages on routine answers, a queue for restock passes, 16 requests in flight in place of 8 | 101 s, 7,203 lost | 211 s, 1,452 lost | 19 s, none |
| 3: 2,000 products a command, skus resolved off the loop | 51 s, none | 145 s, none | 14 s, none |

**Run 3 is no clean comparison.** It had 24 cores a hub in place of 16, no profiler, a longer warm-up, and the hubs' other changes of that day.

- Run 1: pacing made every command a message to every store, 112,000 a second. A lost bulk reply was repeated only after 3 s, and its
  session expired at 5. It is now repeated when its marker shows the loss.
- Run 1: the stock's upload took 135 s, but the passes after it filled the one queue, ahead of those after sales. They now have their
  own, which pauses during an upload. In run 2 they took 30 s.
- Run 1 went on until the shelves were empty, and then lost thousands of leases: `trimStandby` took 77% of the loops.
- Run 2: leases were lost in stalls of single shards, on VMs that were compiling, writing snapshots and touching new memory. The
  first import after the hubs' start lost leases in runs 1 and 2, and none in run 3.

The roofline of the first column is 16 s of pacing and 21 s for 6.5 MB of allowances at the budget, or 25 s beside the peak's own changes.

A borrow's p99 is still 0.5 to 1 s during all three jobs, against 0.13 s, and 47 of 8.6 million sales timed out during the stock import. The suspects
are the directives ahead of a grant, which the benchmark's order by store concentrates, and the shards' bulk commands. A grant that overtakes them is the next step.
