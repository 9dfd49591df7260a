# The store's lost throughput

The change to G1 ([store-pauses.md](store-pauses.md)) cost a saturated store a fifth of its rate, and only half of that was explained.
The guess was that new code on the sale's path had cost the rest: a rename for each entry, a second check of coverage, and stock
records. **That was wrong. The fixed young generation explains all of it.**

Figures are from `bench store --stock plentiful`, with 5 or 6 s of saturation, on 32-core AMD EPYC VMs that ran nothing else.
Equal settings differ by up to a tenth.

## The cause

| The code of b115ad2b, with | Sales/s | Time in pauses |
|---|---|---|
| Its options: 48 MiB of young generation | 54,300; 54,800; 49,700 | 7.5% to 9.1% |
| No class unloading, and 4 collector threads | 53,500; 59,100; 57,400 | 7.4% to 7.7% |
| 400 MiB of young generation | 67,600; 61,400; 67,200 | 1.4% |
| The same, with the serial collector | 68,500 | 2.1% |
| That, without the rename | 70,600 | 1.9% |
| 4a6757b, between those runs | 64,100; 64,500; 54,400 | |

A sale allocates about 20 KB on the leader, so it paused 23 times a second. The live data also lay above G1's threshold for marking, so
marking hardly ever stopped. Each remark pause took 7 to 30 ms on a shared machine, four fifths of it to unload classes.

The young generation now follows the load, and a concurrent collection returns its memory a minute later. The price is 400 to 420 MiB
of PSS when saturated, against 350 to 370; 4a6757b took 610 to 710. With equal young generations the serial collector was within the
noise of G1, so G1 stays. The other collectors were not run again.

## The leader's loop

That thread is 90% busy at saturation, and the I/O threads 77%. These changes are each below the noise of a run, so their size is from profiles.

| Change | Share of the thread's CPU that it removed |
|---|---|
| The leader does not parse its own commands | 6% of the loop |
| A sale is applied without decoding its lines | 3% of each node's loop, less up to 1.8% for reading the keys |
| A response is written into one buffer | About 4% of the I/O threads |

No gain: 2 entries in flight in place of 4 (69,100 and 69,000, and later 63,800 against 64,400 and 67,700), 14 threads in the load
generator (60,500), and `GCTimeRatio=12` (64,900, with 120 MiB more).

## Prefetched points

On the default shelves, 1.5% of a saturated store's sales borrowed, and it sold 50,000 to 54,000 a second. Each account then has
several purchases a second, and the report of any of them demoted the points that a till had just prefetched. The shard now defers that
demotion until the redemption, or for 1.5 s. Borrows fell to 0.04%, at 58,700 sales/s in one run. A store therefore also sends a
prefetch that its slice covers.

## Result

`--warmup-s 15 --duration-s 1 --saturated-s 6`, alternately, without errors. The host was contended in the first round.

| | 99ffae4f | 4a6757b | 005f6946 |
|---|---|---|---|
| Seeds | 776431612, 810639300, 297591804 | 408822819, 243454638, 134363542 | 788932046, 654048376, 475077621 |
| Sales/s | 19,259; 52,190; 57,851 | 26,843; 69,098; 63,210 | 49,537; 68,368; 69,805 |
| p99, ms | 39.2, 14.0, 11.3 | 23.7, 9.3, 10.9 | 14.1, 9.0, 8.9 |
| CPU a sale, µs | 187, 110, 102 | 142, 91, 98 | 107, 90, 88 |
| Longest wait with borrows, ms | 234, 214, 173 | 266, 231, 199 | 232, 728, 238 |

The loop still takes about 13 µs a sale, where applying needs 4. Its profile is flat: hand-offs, futures, TLS and cache misses.

## Ten minutes after a burst

One run of `--burst-s 5 --duration-s 600` at c477e7cd, on the default shelves, had a p99 of 2.0 ms and a p99.9 of 4.9. **Two goals are missed:**

- One covered sale took 47 ms, against 15. No collection paused a node for more than 14 ms, and the VM waited 41 s for its host
  during the whole run. The sale was not traced.
- The largest node ended with 222 MiB, against 200; without a burst it has 178 to 181. What remains of the burst was not traced.

## Imports

During an import of 400,000 products, the loop expands and applies the catalog's pages, and young collections copy what they add.
One till sold every 5 ms, on a RAM disk:

| | p99, ms | Longest wait, ms | The import, s |
|---|---|---|---|
| 99ffae4f | 9.5 | 21 | 6 |
| With bounded batches of directives and these options, two runs | 4.8, 5.7 | 8.6, 25 | 20 |

The p99 before the import was 2.1 to 3.0 ms. The rows compare all changes between the commits, and the longer import was not traced.
Growing the catalog's arrays is still one copy on the loop, and a retirement still scans every item there.

## Version 4

Against release 0.3.0, a node had 216 to 245 MiB of PSS at the real rate, and a saturated store sold an eighth less.

**Memory.** The stock import gives every item a count in its history: ten objects, about 330 bytes by their layouts. The heap after a
young collection rose from 38-40 MiB to 57-59, which is the marking threshold of the initial heap. The entries are now kept in the encoding
that a snapshot uses, and that heap is 43 to 48 MiB. A line of a count, a delivery or a write-off decodes and encodes its entry once; that cost was
not measured. Expiring a segment would have decoded all entries on the event loop, so each entry now applies the expiry when it is next read.

`bench store --seed 1 --duration-s 20 --peer-duration-s 1 --saturated-s 6`, alternately, on a VM that ran nothing else. The first run of
a86d6609, which includes the AOT training, exceeded a timeout of 130 s and gave no figures. The others took 111 to 122 s, without errors.

| | 0.3.0 | a86d6609 |
|---|---|---|
| PSS at 33 sales/s, MiB | 187, 190, 186 | 209, 206 |
| p99, ms | 3.0, 2.8, 3.1 | 2.4, 2.6 |
| CPU a sale, ms | 2.5, 2.7, 2.4 | 2.5, 2.6 |
| Saturated, sales/s | 59,443; 65,819; 65,457 | 58,122; 59,660 |
| Saturated CPU a sale, µs | 104, 96, 97 | 107, 103 |

**The goal of 200 MiB is still missed.** On a shared machine, two of three nodes grew their heap from 84 to 104 MiB during the benchmark's warm-up
at 2,000 sales/s, and the third had 181 MiB of PSS. Such a heap probably never shrinks while the store sells: the periodic collection needs 60 s without any other, and
young collections come every 33 s.

**The saturated rate is still a tenth lower.** Profiles of both releases on a shared machine show one new cost on the loop: `Movements` applies each
line to its stock record, which takes 7 to 8% of the leader's loop and 14% of a follower's. A line updates three columns and two flags through
`StockRecord`, where 0.3.0 updated one column. The request hashes of a report take 9% of the background threads. The I/O threads' profiles differ by
no more than their noise. Neither cost was removed. Writing only the columns that change would save at most 4% of a follower's loop.

## Version 5

The guess above was right: a selling store never reached G1's periodic collection. `HeapTrimmer` replaces it. It requests a concurrent cycle when the heap has
grown and 10 s passed with at most one collection, and stops once a cycle returns nothing. Such a cycle takes about 40 ms, with pauses of 4 to 10 ms and about 1 ms.

`bench store --dir DIR --seed 1 --threads 2 --duration-s 20 --peer-duration-s 1 --saturated-s 25`, on one shard, with the chain and the generator on five cores of a
shared VM. The first run with 40% saturated for 10 s. No run had an error.

| | 0.3.0 | 0.4.0 | The trimmer, to 40% free | **To 30% free** |
|---|---|---|---|---|
| PSS at 33 sales/s, MiB | 181 | 225 | 197, 214 | 190, 198 |
| Saturated, sales/s | 21,700 | 20,200 | 16,800; 19,900 | Not comparable: the load average was 150 |
| Saturated CPU a sale, µs | 108 | 115 | 134, 121 | |

The goal of 200 MiB is met narrowly. Beside its heap, a leader has about 18 MiB more than in 0.3.0: 10 of native heap, 4 of the collector's tables and 2 of code.

**The saturated rate is not recovered.** `Movements` takes 6% of the leader's loop and the request hashes 4% of the background threads; no other new step stood out in a
profile. Five cores cannot show a change of that size, so none was attempted.
