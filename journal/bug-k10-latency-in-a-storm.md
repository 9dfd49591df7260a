# K10: sales take over 50 ms in a storm on shared cores

**Found by** a model that read [full-chain.md](full-chain.md). **Open.**

**How it showed.** On shared VMs, the p99 of other stores' sales reached 59 and 725 ms in the worst 5 s of a recovery. With cores to spare it was 9 to 18 ms, in three earlier
runs of `bench storm --stores 10 --cut-stores 4 --warmup-s 60`.

**Cause.** By those figures, a lack of cores. Nothing was tuned.

**Not measured again.** The available machine had a load average of 30 to 116 on 32 cores, so a latency would have measured the other work. The promise has not been shown with 300 real stores
on this code. No test shows the bug, because tests assert no duration, and the simulation does not model a lack of cores.
