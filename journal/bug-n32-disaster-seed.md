# N32: a disaster seed leaves a balance that differs from its history

**Found by** the simulation. **Open, and not diagnosed.**

**How it showed.** `bin/simulate 1 1799450021000027 disasters` fails at bb7737a7. Store 1's archive forks, the store is rolled
back, and a salvage lists uncertain operations. One item's balance then differs from its history by 15.

**What is known.** The seed passes at f797b80a, but with another schedule of faults, so that clears no change. The other 39 seeds
of that run pass, and so do 40 at 83ad4d24. The symptom is that of [K1](bug-k1-merged-prefix.md).

**Test.** None: a seed replays only at its commit, and a directed test needs the cause.
