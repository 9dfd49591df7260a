# Statements, day totals and liabilities

## The problem

A member's statement needed a scan of the whole feed: 1.8 s for 51,251 entries, and a peak hour has 216 million. Nothing summed a till's day,
or the chain's points and card value. The goal was 500 statements a second at a p99 of 50 ms among 200 million operations, from an index that
follows 60,000 operations a second, with no new replicated state.

## The engine

One run each, on a shared machine of 32 cores: rows of 26 + 30 bytes for 12 million random accounts, in batches of 2,000, with about 64 MiB of cache,
for 5 million rows or 60 s.

| Engine | Rows | Rows/s | CPU a row | Written a row | Disk a row | Range read |
|---|---|---|---|---|---|---|
| **RocksDB 11.8.1**, no write-ahead log | 5,000,000 | 449,000 | 4.3 µs | 120 B | 39 B | 55 µs |
| SQLite 3.54, WAL, `synchronous=normal` | 1,950,000 | 32,000 | 21 µs | 9.7 KB | 76 B | 9 µs |
| H2 MVStore 2.5 | 4,076,000 | 68,000 | 38 µs | 2.5 KB | 2.1 KB | 15 µs |

Both B-trees rewrite a page for each random insert. RocksDB costs a jar of 92 MB, because only the jar for all platforms has AArch64, and 33 MB in
`lib/native`. Only a hub loads it, in the background; `NodeLaunchTest` checks that no store maps it.

With write buffers of 16 MiB a flush is about 3 MiB, and the default levels rewrote too much. For 15 million rows:

| Compaction | CPU a row | Written | Range read |
|---|---|---|---|
| Default levels | 6.5 µs | 3.1 GB | 71 µs |
| **12 files in level 0, a base level of 64 MiB** | 4.8 µs | 1.9 GB | 171 µs |
| Universal, 12 runs | 4.1 µs | 1.3 GB | 78 µs |

Universal compaction lost because it rewrites the whole index at once, and needs that space again.

## The design

The alternatives were judged by argument.

| Choice | Alternative | Why |
|---|---|---|
| A node indexes its own stores, and a read asks every shard | Partition by account | A node's index would depend on all archives of its hub, which a restore takes from different times. |
| A row holds the whole entry | A pointer into the archive | Decoding a block takes about 10 ms. So an entry has no lines. |
| Each batch has its stores' positions, and no write-ahead log | Synced writes | The archive is the log. A crash repeats at most two write buffers. |
| A start compares each store's last indexed operation with the archive, and a difference clears everything | Repair one store | Its rows are spread over all accounts. Other hubs answer meanwhile. |
| Reads skip pruned rows, and a slow sweep deletes them | A compaction filter | The Java binding has none. |
| A store scans its log for totals, and caches each segment's dates | Totals in the state | That would cost every sale, and need a format gate. |
| Liabilities from a frozen view | Running sums in the ledger | The same, for every merge. |

A till's row is a sum, so a prune inside its day cannot subtract from it: an index that saw the whole day keeps it, and a rebuilt one has a part.
`retained_since` marks both.

The feed computes `lagging_stores` from every session of every shard, which is too much for 500 reads a second. Only the key's shard matters, so one query returns the
balance with that shard's positions. Entries beyond them are left out, so a statement without lagging stores adds up exactly.

## The public key of a card

**A mistake.** The first `gift_card_key` was the ledger key, because an HMAC reveals no code. `GiftCardTest` failed, and rightly: with a stolen store's
secret, a list of N keys yields a spendable text in 2^62 / N trials. An unkeyed hash allows the same search. The serial number is not in the history, and
changes in a lossy restore. So the key is a permutation under a secret of the hubs.

Hubs had no permanent secret: tokens and the authority rotate, and stores can compute the chain's id. One in the ledger would be lost with an old copy, and
would make history reads need a quorum. It now derives from the first authority's key, and is saved when that authority is replaced. The cost is that a chain
of 0.3.0 shows no keys until its credentials are renewed.

## Measurements

One run, on a shared machine of 32 cores at a load average of 70 to 90, with hubs 25 ms apart:

```sh
escrow bench hub --stores 300 --shards 1 --load-divisor 8 --rate 60000 --accounts 12000000 --backlog 4320000 \
    --storms 1 --kill-after-s 0 --statements 500 --warmup-s 5 --duration-s 20 --threads 4
```

That is one shard of eight, with about 30 million operations in an index of 621 MB. Each node of a full hub has that share of 240 million, and gets
every read. The fan-out to eight nodes was not measured. A statement had 17 entries on average, and the stores sold 7,500 baskets a second meanwhile.

| Phase | Reads | p50 | p99 | Prefetch borrows, p50 and p99 | Cores a hub |
|---|---|---|---|---|---|
| No reads, before the storm | | | | 126 and 219 ms | 0.51 |
| 500/s, default | 10,000, none failed | 49 ms | 89 ms | 100 and 153 ms | 0.56 |
| 500/s, `consistency=stale` | 10,000, none failed | 3.9 ms | 69 ms | 103 and 207 ms | 0.57 |

**The p99 of 50 ms is not shown.** By default the read of the balance waits for other hubs, which takes most of the 49 ms. The stale tail is probably
the busy machine, because the index is read at a low priority; that was not profiled. The borrows show no slowdown, within a large noise.

The storm's 27 million operations were merged in 7.3 s and archived in 12.5 s. The index then took 345 s: about 86,000 operations a second at one node, against the 7,500
that a node needs. The whole machine stalled for five minutes during the final checks, so this run printed no verdict. The same checks pass at 25,000 operations in `BenchCommandTest`.

An earlier run seemed never to catch up. The index was complete, but the benchmark waited up to 2 s for each selling store in turn.

## The cost after a storm

The full chain's hubs spent 8 cores on the index for minutes. Nearly half of the indexing thread's time was the search of the memtable's skip list, for rows in random order.
These are single runs of 7.5 million sales in blocks of 32,768, through the real classes, on a busy machine. Figures are CPU time in ns a sale.

| | Decoding and rows | The write | Flushes, compactions and GC | Total |
|---|---|---|---|---|
| Before | 831 | 2,249 | 1,433 | 4,514 |
| **Sorted batches, a single writer, and cached names of the kinds** | 666 | 1,468 | 1,384 | 3,518 |

The sort by a comparator then cost more than the inserts. In another pair of runs, a radix sort of the keys' first 16 bytes lowered the write from 1,251 to 866 ns.
With returns in the history, the search for excess returns decodes it twice more, which is a third of the index's cost.

Flushes now have the compactions' low priority, and the index [waits for the whole merge](storm-wait.md).

## Left

- No test compares statements with the seeded simulation's model, or the history checker's.
- A store's first read of totals scans its whole log, which was not timed on a week of history.
- The cost of the liabilities' frozen view on the ledger thread was not measured at 1,800 stores.
