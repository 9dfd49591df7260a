# Moving history, and the storm

## Pull, not push

| Option | Verdict |
|---|---|
| The sender pushes, with cumulative acknowledgements | Both peers would refill an empty node, and 225 senders would each need a window and a buffer. Not built. |
| Nodes announce positions, and the receiver fetches | Chosen. The receiver holds the only cursor, picks one source, and bounds its own memory. It costs one more round trip a block. |

The fetch window was tuned in the simulator, with 16 MB on a 3 Mbit/s, 600 ms link. The times include about 3 s for the
first announcement and the last confirmation.

| Growth of the window | Use of the link | Longest queue |
|---|---|---|
| By the ratio of target to measured round trip | 89.5% | 197 ms |
| The same, but by half while there is no queue | 89.7% | 302 ms |
| Doubling, until the queue reaches its target of 150 ms | 91.7% | 339 ms |
| Doubling, until it reaches half of that (chosen) | 90.0% | 202 ms |

A borrow has 1 s, of which this link takes 600 ms, so the shorter queue won. With 1,800 simulated stores on two shards,
300 backlogs of 150,000 positions did not delay the other stores' history beyond its usual second.

## What real processes showed

The same link, with a backlog of 720,000 operations (18.4 MB, or 49 s at link speed):

| Version | `history_ms` | Machine load |
|---|---|---|
| As tuned in the simulator | 157,377 | about 110 |
| The minimum round trip is measured again after a pause and at the smallest window | 95,038 | about 100 |
| A store serves only its current gateway | 59,911 | about 14 |

The first window remembered the 20 ms of the link before the storm, and took all further delay for a queue. For the
remaining factor of two, the first guess was the transport's own window, whose floor gave almost exactly the observed
rate. A trace of both windows showed instead that two hubs each fetched every chunk: the store had changed its gateway,
and the old one never stopped. In the last run blocks arrived at 99% of the link's rate. From the heal it is 82%, because
the reconnection and the reports come first.

## The first seconds on the slow link

Blocks arrive at 99.6% of the link's rate once the transfer is under way, so all of the loss is at the start. 90% from the heal
allows 5.5 s for everything else. Connecting takes 1 to 2 s, the announcement and the first fetch 0.6 s, and the reports
about 1.2 s of the link. A trace of the store's sockets showed three avoidable losses:

| Loss | Cause | Change |
|---|---|---|
| About 3 s | The window's first burst queues behind itself, which ended the slow start at once. It then grew by a quarter each round trip, and again after the reports had shrunk it. | A burst's own queue gives a lower bound of the link's rate. The window opens to that capacity, paced at that rate. |
| Up to 1 s | After a change of gateway, the new one waited for the next announcement. | The store announces at once. |
| 1.5 to 2 s | The store returned to its home gateway, which began the upload again. | It returns only once it is connected. |

In the simulator, the first change alone raised the use of the link from 90.0% to 92.7%, with a longest queue of 214 ms.
After three seconds of other traffic, the next four carry 343 kB/s of 375; with bursts of three chunks as the least
sample, not two, they carried 155. The other two changes were not measured apart.

On real processes, 18.6 MB take 49.6 s at link speed. One run each, on cores that other work shared:

| Version | Machine load | `history_ms` | Use of the link from the heal |
|---|---|---|---|
| Before, with the report summed during the cut | 19 | 57,565 | 86.2% |
| The paced window, from bursts of three | 18 | 57,329 | 86.4% |
| And both gateway changes, and blocks encoded during the cut | 30 | 57,279 | 86.6% |
| And from bursts of two (kept) | 21 | 56,611 | 87.8% |
| And four chunks before the block's size is known | 14 | 55,574 | 89.4% |
| In place of that, a shrink of at most a quarter each round trip | 73 | 57,151 | 86.7% |

The goal is missed. The time to connect alone varied by 1 s between runs, so the smaller differences are noise. What failed:

- Doubling until the estimated capacity, without pacing: a queue of 382 ms, which leaves a borrow no time.
- Counting a block's first chunk as part of a burst. It may wait for its encoding, so the rate came out 50% too high.
- The four early chunks. The window opened while there was nothing more to request, and the burst that followed queued
  for 472 ms in the simulator. Pacing every request, not only the window's growth, might keep that gain.

## Roofline of the full storm

216 million sales at the measured 25.4 bytes are 5.5 GB. These limits are computed, not measured at that size.

| Resource | Work | Time |
|---|---|---|
| A store's 20 Mbit/s uplink | 18.3 MB | 7.3 s |
| A store's CPU | Encoding 720,000 operations, beside reading its log twice | About 1 s of one core for the encoding |
| Links into a hub | 5.5 GB, two thirds from the other hubs | 4.4 s at 10 Gbit/s; 44 s at 1 Gbit/s, which misses the 30 s goal |
| A hub's disks | 5.5 GB in 6,600 files, with two fsyncs each | 5.5 s at 1 GB/s |
| A hub's CPU | TLS and checksums; no decoding | About 10 core-seconds |

## Measured storms

One 32-core machine ran all nodes and the load generator, and other work too: its load was 20 to 130. Each chain had two
shards and 400,000 items, and a shard leader and a store leader were killed 3 s after the heal. No check failed.

| Stores, cut off | Backlog | Load | `balances_ms` | `history_ms` | Till p99 in ms: connected, recovering |
|---|---|---|---|---|---|
| 4, 2 | 1.44 million | 46 | 10,565 | 13,654 | 33, 143 |
| 12, 6 | 4.32 million | 120 | 24,488 | 66,438 | 59, 166 |
| 12, 4 | 2.88 million | 86 | 19,975 | 39,997 | 52, 187 |
| 12, 4, after the first fix above | 2.88 million | 90 | 12,100 | 20,658 | 15, 67 |
| 12, 6, after both | 4.32 million | 53 | 16,544 | 16,543 | 19, 48 |
| 6, 2, with their hub; 50,000 items | 0.4 million | 100 | 10,924 | 11,618 | 27, 77 |

In the second run the killed nodes took 50 s to start again, probably because the launcher was rebuilding at the time;
a surviving hub had its stores' history after about 16 s. In the fifth, 20 blocks of a store took 9 to 13 s, against
6.6 s at link speed. History meets its goal at this size. Balances miss their 10 s, and till latency its 10 ms; these
runs cannot tell how much of that is the overloaded machine. The full size was not reached.

An audit of the 4.3 million operations, at three hubs and twelve stores, took 4.8 s at a load of about 100.
