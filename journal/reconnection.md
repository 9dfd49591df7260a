# What a store does at the heal

## Problem

Sales at recovering stores waited 800 ms at the p99 on the [first full chain](full-chain.md), against a promise of 50 ms. The
suspects were the hubs: borrows behind the merge, and grants behind refills.

A rehearsal with idle hubs showed worse: 2,140 ms. It had 60 real stores on six 8-core VMs, 30 processes each, and 8 shards on
nine more; 30 stores had backlogs of 720,000, and a store leader and a shard leader were killed 3 s after the heal. The three
machines of the cut-off stores were at 100% CPU for 20 s. Each leader read its whole log twice, for the report and for the
history, and compiled that code on the way. Leaders that missed their heartbeats were replaced, and their successors began again.

A store with a machine for each node would notice less of this. But it has had six idle hours in which to do that work.

## Changes

Each row is one run, and adds to the one above unless it says otherwise. The p99 is that of the recovering stores over the 30
to 40 s after the heal; the other stores' was 11 to 29 ms.

| Version | Balances, s | History, s | p99, ms |
|---|---|---|---|
| The report is summed during the cut, but from the wrong position, so it was never used | 20.8 | 22.2 | 2,140 |
| The leader sums the report and encodes the history during the cut | 12.5 | 14.3 | 491 |
| Followers do too; background work and compilation at a lower priority | 8.2 | 10.3 | 164 |
| Instead of the priorities, a larger heap while there is a backlog | 7.8 | 9.0 | 642 |
| Both, and the heap shrinks two minutes later instead of 10 s | 8.1 | 10.1 | 46 |

From the third row on, the two hubs without a killed node had the balances after 5 to 6 s. The builds also differed in work on
the sale path, and the benchmark gained a day of learned demand after the first row.

- **The summary** is one serialized report a shard, about 1 MB, which grows by a scan of every 65,536 new events. A new leader
  knows the shards' cursors only as of the last progress command, so the summary starts 4,096 events later, and a report scans
  the gap. It ends when a report is full, which bounds its memory; the rest of a longer cut is read at the heal.
- **Prepared blocks** are files. Memory would have been simpler, but would grow with the cut. A block that the hub asks for
  inside a prepared one is encoded up to the next prepared one, so the hub's cursor need not be known.
- **Followers** prepare as well because, in the second row, the eight stores that changed leader finished 7 s after the others.
- **The heap.** With a young generation of 5 MiB, a node had about 15 collections of 20 to 300 ms in the 3 s after the heal.
  The larger one has one or two. Shrinking it again is the price: 60 to 100 ms on these machines, and several times that when
  30 nodes return their memory together. It is a pause that every node still takes once, two minutes after a long cut.
- **Priorities** matter only on a machine without spare cores, and only within one scheduling group.

In the last row, the first two seconds after the heal still had a p99 of 200 ms: ten leaders on eight cores each rebuilt a
report of 178,000 keys, and thirty nodes applied their refills, all in code that had never run. On the
[full chain](full-chain.md#the-second-run), with 38 processes a VM, the whole window's p99 was 73 ms.

## Sending the summary as it is

A profile of the heal showed that the summary saved less than intended. The leader parsed it, hashed and sorted it together
with the events before and after it, and did so again for each resend. Worse, a session that lapsed during recovery made all
three nodes sum the whole backlog anew, because the summary started at the last recorded cursor.

- A session now records the position at which it was partitioned. The summary and the prepared blocks start there.
- The summary follows the log within 2,048 events, and is sent unchanged, after a small report of what precedes it.
- Sums are an opaque byte string. With Protobuf columns, the loop still spent 300 ms of a busy machine's time to serialize
  them in the interpreter, and the gateway and the shard's leader each decoded and encoded them once more.

19 cut-off stores on one machine, with 4.75 store processes a core and a RAM disk; one run each. The machine was shared,
and the share of short baskets differed between runs (see below), so only the first second compares well.

| Version | Background CPU in the first 3 s, s | p99 of the worst early second, ms |
|---|---|---|
| Before | 5.7 | 709 |
| The summary as it is, and opaque sums | 0.9 | 401 |
| The same, with the compilers at nice 19 in place of 12. Not kept. | 1.6 | 391 |

The first change alone ran only at a higher density, where it was no better than before: the serialization had moved from
seconds 1 to 3 into the first. Class loading was another suspect, and is about 25 ms a leader.

## Three wrong measurements

- **Lost grants.** With one seed, the backlog had between 7,000 and 387,000 refused baskets. Sessions lapsed during the
  import of demand, and the fence cancelled its grants; those stores then ran out, and over 1% of their sales waited for a
  borrow. Comparing epochs missed some lapses, because the API shows only a store's highest. The benchmark now repeats the
  import until it grants nothing. At the heal, 0.2% of the recovering stores' sales were then refused, against 1% on the full chain.
- **A rate limit on the whole VM.** The first run with 301 stores had a p99 of 114 ms and a median of 55 ms for six seconds, on
  VMs with idle cores. The limit also applied to the traffic within a store, which queued behind the history. Its
  balances took 22.8 s and its history 31.3 s. (Some generators started 1 s early, and their files were relabelled to merge them.)
  With the limit on the way to the hubs alone, and 40 s more of warm-up for the slowest VMs to finish their summaries, the p99 was 43 ms.
- **A wall-clock profiler** on 15 of 57 nodes inflated the tail that it was to explain.

## A regression, found in the logs

In both runs a third of the recoveries lapsed after 2.5 s. Once the summary no longer reached the log's end, the store staged the
rest too. That report queued behind 300 backlogs, and the new epoch's first report behind it. A short rest now goes with the
first report. The 301-store figures in docs/performance.md are from before this fix.

All changes together, `3f95219` against `214687c`, in three alternating runs on one 32-core VM, of
`bench storm --stores 22 --cut-stores 19 --shards 8 --warmup-s 45 --duration-s 30` on a RAM disk. Medians and ranges:

| | Before | After |
|---|---|---|
| Balances, s | 8.3 (6.8 to 12.8) | 5.1 (5.0 to 5.8) |
| History, s | 14.2 (13.8 to 15.9) | 13.3 (12.4 to 15.1) |
| p99 at the recovering stores, ms | 45 (34 to 52) | 38 (36 to 38) |

## The allowance table and the tail

A rehearsal of 0.4.0 had 68 real stores and 8 shards, with 34 nodes on 8 cores, and a cut of about 400 s. The machines of the 34 recovering stores were
saturated for 20 s, and covered sales had a p99 of 200 to 520 ms in the first seven. Background threads took 1.1 cores, with 12 more queued. A profile of one
store's heal named three tasks. The figures below are thread CPU times from single runs on a shared machine, at a load average of 40 to 80.

**Merging allowance files,** on all three nodes. A node that caught up merged pairs of files after every 32 segments, as it did at the usual pace. That work grows with the
chain, so a small storm hides it. It also exists without a cut, and at the same moments on every node, because all get the same segments. The rows ran the
production classes on real files, with 8 shards. The peak is 30 minutes of 25,000 changes a second among 12 million consecutive accounts, which is an estimate.

| Design | 400 s of changes: at the heal + later, s. 450,000 accounts | 12 million | Peak: ms a second | Largest table, MB | A lookup, ms |
|---|---|---|---|---|---|
| Pairs, while appending | 1.04 + 0 | 19.4 + 0 | 53 | 18 | 1.1 |
| One pass over all due files, after a random 30 to 90 s | 0.06 + 0.37 | 0.13 + 5.3 | 33 | 22 | 1.7 |
| The same, merging at a size ratio of 2 instead of 4 | | | 34 | 25 | 1.9 |
| A ratio of 1 | | | 25 | 38 | 2.3 |
| **The same, with plain key gaps and one sift of the heap for each entry** | **0.06 + 0.24** | **0.14 + 2.6** | **15** | 57 | 2.3 |

Only a redemption in a cut makes a lookup. Hubs keep the ratio of 4 and the small gaps, since every store fetches their files. Pacing the merges was the first idea, and was
not built: 34 nodes at a tenth of a core each would still take 3.4 cores. A merge costs about 250 ns an entry before the last row, with a flat profile.

**The first report of each epoch** scanned and hashed the up to 2,048 events after the summary, once for each shard, at a low priority. It did so in recovery, where
redemptions wait for it. The leader now keeps those sums within 256 events of the log. Two shards' first reports took 150 ms before, and eight took 10 in another run, with a step of 128 events.
Each extension copies the sums, for up to 12 ms and 5 MB every 8 s of the cut, so followers do not keep them.

**The last history block** has up to 36,000 events that are not prepared, and took 290 ms. It is encoded near the end of the upload, and was left.

The leader's loop has twice its usual CPU time during the upload, and three times in the first half second. Its profile is still flat: the largest parts are TLS and the
copies of the history, and then three handshakes. C2 takes more than the loop.

## What is left

The first seconds still have a p99 of 300 ms, and 23 of 301 stores held an election in them. A leader makes three TLS
handshakes of 25 ms each, and runs code that it has never run: the benchmark restarts nodes during the cut, which a real
cut does not. The profile is flat. A shard merges 15 to 30 stores a second, and a recovering store's borrows time out until its turn.
