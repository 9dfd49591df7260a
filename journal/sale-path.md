# The sale path at saturation

Goal: 60,000 sales a second on one store, at p99 of 10 ms or less. **Not reached.** The best run here was 24,165 a second
at p99 29 ms.

All runs are `bench store --threads 4 --seed 5` with async-profiler on the leader, one run each, on a 32-core VM that
other jobs held at a load average of 36 to 110. In some runs the threads waited for a core twice as long as they ran.
Rates are therefore not comparable between rows; shares of a profile and collection counts are.

## Roofline

The goal leaves the event loop 16.7 µs a sale. With 256 tills in a closed loop it also leaves 4.3 ms a round, of which two
group commits take about 2.5 ms.

| Work per sale | Measured here | Must run on the loop |
|---|---|---|
| A socket read and write, and the HTTP codec | 35 to 60 µs | no |
| Parsing, and 10 catalog lookups | 11 to 18 µs | no |
| Applying the command (`StoreCostTest`) | 4 µs | yes |
| Encoding the command and the receipt | 4 µs | no, but it does |
| Summing for reports, and encoding for the archive | about 10 µs | no |

One thread for everything cannot pass about 15,000 a second, so tuning alone could not reach the goal.

## Changes

| Change | What it gained by itself | Run |
|---|---|---|
| None | | 8,087/s at load 61; 10,979/s at load 36 |
| Connections move to four I/O threads above 4,000 requests/s | Socket calls and the codec, 45% of the loop, left it | 15,173/s at load 41 |
| Parsing on the I/O thread or the follower, and hash bits in catalog slots | Parsing, 27% of the loop by then, left it | 9,657/s at load 61 |
| Lines as plain bytes in commands and records | Applying fell from 4.2-4.5 to 3.9-4.0 µs, in three pairs of simultaneous runs | |
| Recent outcomes are read from the buffer or the open file | Lookups were 9% of the loop, and fell to 2.9% | |
| A young generation of 64 MiB under load, instead of 8 | The collector's thread fell from 1.1-2.1 s to 0.2-0.5 s per profile | 24,165/s at load 51, with all the above and the replica's own changes |
| Parser buffers per thread | Creating and closing a parser took 4.4% of the I/O threads; creating one now takes 0.5% | |

At 33 sales a second none of the threads or memory exists: the usual rate pays for no hand-off. The price is one full
collection, of 30 ms on an idle core and up to 160 ms here, when a load begins and another when it ends.

## What did not work

- **Reading a column through `ByteString.byteAt`** made a 1,000-line basket slower than the packed fields that it replaced:
  380 to 1,470 µs against 170 to 250. `Column` now copies the bytes to an array first.
- **Judging load by a quarter of a second.** A burst after a stall at 2,000 sales a second counted as load, and caused two
  full collections. The sample is now a whole second.
- **Nine compiler threads instead of two** gave 4,923 against 6,838 sales a second in simultaneous runs. With no free
  core that says little, and it is worth repeating on a quiet machine.
- **Moving the parser dropped a check** that stood in the same method: a store that has never connected must record
  nothing. The simulation caught a rebuilt store reusing position 1, and `HubLinkTest` now covers it.

Two designs were rejected unbuilt. Choosing a connection's thread once, when it is accepted, leaves long-lived connections
on the wrong one. Rebalancing with `Connection: close` would lose the pipelined requests of a till.

## What is left

- The best run's loop still took about 28 µs a sale: a quarter applying, a tenth rendering the receipt, and most of the rest
  replication and hand-offs.
- Much of that run was not yet optimized code. The optimizing compiler ran for 4 s of the profile, because a store node
  defers it to save CPU at the usual rate.
- A sale allocates about 20 KB on the leader, a third of it when reports and the archive decode its record again. A young
  collection takes 6 to 8 ms here, which alone would break the p99 goal.
- The tail during a snapshot or a burst of grants was not measured by itself.
