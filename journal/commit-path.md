# The commit path

All figures are from a shared 32-core virtual machine at a load average of 45 to 100. Variants of one table ran side by side unless
it says otherwise, so they can be compared with each other, but not with a quiet machine.

## Roofline

A commit needs one write and fsync on two nodes, in parallel, and one round trip. Here a write and `fdatasync` into preallocated
space took 1.0 ms at the median, 6 ms at p99, and 0.19 to 0.24 ms of CPU.

| Per commit at 33/s | Least | Now, by `strace` |
|---|---|---|
| Follower | poll, read, write, fsync, send | those five |
| Leader | write, fsync, 2 sends, 2 reads, polls | those; in the background also 2 thread wake-ups |

At saturation 256 tills share one fsync, so the limit is 256 per 1.0 ms. The module alone (three processes, TLS, 200-byte commands,
an empty state machine, one run) reached:

| | Rate | p50, ms | p99, ms | CPU per command, three nodes |
|---|---|---|---|---|
| Open loop | 33/s | 1.7 | 9.2 | 1.7 ms |
| 256 clients | 104,000/s | 1.8 | 10.1 | 8 µs |

So replication does not limit a store at 60,000 sales a second. At 33/s it spends 1.1 ms beyond its three fsyncs. The profile of
that is flat: the kernel has a quarter, and no Java package has over 6%, which suggests cold caches at each wake-up. The lever is the
number of wake-ups.

## At the real rate

A real store, 1,500 sales of 10 lines at 33/s after 3,000 to warm up. CPU and wake-ups are of all three nodes, without the compiler threads.

| Change, alone | Idle CPU, ms/s | Idle wake-ups/s | CPU a sale, ms | Wake-ups a sale | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| None | 37.2 | 116 | 4.49 | 15.5 | 4.65 | 13.7 |
| Timers move with each message; MicroRaft's resend timer is dropped | 36.3 | 105 | 4.62 | 15.2 | 4.89 | 13.4 |
| Followers answer a heartbeat every 400 ms | 32.1 | 104 | 4.53 | 15.4 | 4.76 | 14.9 |
| Messages leave before the previous entry is applied | 36.7 | 115 | 4.52 | 15.4 | 4.51 | 13.8 |
| The leader syncs in the background | 38.5 | 115 | 4.73 | 18.0 | 4.62 | 13.3 |
| The first three together | 30.8 | 91 | 4.41 | 14.9 | 4.63 | 13.0 |

Only the idle gain and the cost of the background fsync exceed the noise.

## At saturation

`bench store --items 20000 --shards 1`, in alternating runs, before HTTP had its own threads.

| Change, alone | Sales/s, two runs | p99, ms |
|---|---|---|
| None | 5,413; 4,612 | 83; 106 |
| The leader syncs in the background | 5,800; 4,609 | 74; 107 |
| Messages leave before the apply | 5,405; 4,861 | 71; 93 |
| Both | 6,287; 5,310 | 64; 82 |

Together they gain 15%. With an empty state machine, where the loop has nothing to overlap, the code without any of these changes was
faster (116,000/s). The leader therefore syncs inline for an entry of up to 1 KiB on a fast disk, and in the background otherwise.

## Tried and rejected

- **`O_DSYNC`, `O_DIRECT`, or both**, to save a system call and the page cache: 236, 233 and 227 µs of CPU against 238, and the same latency.
- **A lazy second follower**, which gets entries only with its heartbeat: 5.02 ms of CPU a sale against 5.55, but a p99 of 12.2 ms
  against 11.2, because the commit loses its choice of follower. The wait matters more.

## Several entries in flight

With one entry in flight, a sale that arrives during a commit pays a second round trip. On a 3 ms network at 33 sales/s that is
one sale in seven, so it sets the p99.

A plain window was rejected unbuilt. A follower syncs each append by itself, so on a fast network a window of four would queue
four fsyncs where group commit needs two. The leader therefore appends the next entry when its own fsync of the last one has ended,
which paces the entries at the speed of a disk. It syncs such an entry in the background, because the acknowledgement of the
earlier one is about to arrive.

The replication module on virtual time, with 10,000 Poisson arrivals and a sync time of 1 ms. Latency in whole ms, p50 and p99:

| Round trip | Commands/s | 1 entry | 2 | **4** | 8 |
|---|---|---|---|---|---|
| 0 | 33 | 1, 1 | 1, 1 | 1, 1 | 1, 1 |
| 3 ms | 33 | 4, 7 | 4, 4 | 4, 4 | 4, 4 |
| 3 ms | 2,000 | 6, 8 | 5, 7 | 5, 6 | 4, 4 |

The first plan kept MicroRaft's sender, and slipped more appends past it. Its flow control number and its read rounds would then
have needed translating. Replacing the sender was less code: MicroRaft now only counts the responses.

A shard keeps one entry in flight. Over 25 ms, four entries would leave in the first 4 ms and then wait as before; it would need
a window of about 25, or a timer, and as many times the fsyncs. That was not measured.

## The leader always syncs on another thread

The inline fsync above was later removed (b1a2a131). A trace of 1,446 sales on a quiet VM showed that in the slowest 2%, the leader's own
fsync ended after 2.1 ms on average, long after a follower had acknowledged. In two runs at 33 sales/s, a hash of each entry's index
then chose the design, so both saw the same noise. Each cell has about 1,230 sales that overlapped no other.

| The leader syncs | p50, ms | p97, ms | p99, ms |
|---|---|---|---|
| On its loop | 1.40, 1.64 | 2.18, 2.56 | 3.20, 3.82 |
| **On a thread of its own** | 1.39, 1.62 | 1.97, 2.22 | 2.40, 3.57 |

It costs two wake-ups an entry. The thread is not the background pool's, which has a low priority and may be busy. The two followers
alone can now commit a sale at any rate, so the set-ups of four tests wait for a state that they had assumed.

The median sale spends 0.25 ms in the load generator, 0.49 in three socket hops with their wake-ups, 0.39 in the follower's fsync, and 0.16 in the
other steps. In the slowest 2%, every step is slower. `SCHED_IDLE` for the compiler and background threads changed nothing: a p99 of 3.66 ms against 3.79.
