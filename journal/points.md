# Points: the whole balance at home, or a reserve in the pool

The home store held an account's whole balance as exclusive. A redemption anywhere else needed a recall, so a flapping home store refused 68% of
small redemptions at other stores, and every redemption in a storm opened a claim.

The three designs are values of the system property `tune.points` at commit 5d4c5aa. In each, the home store's slice is the whole balance.

| Points kept in the pool | None | **500** | All |
|---|---|---|---|
| `StormMergeTest` with 1,800 stores: CPU an entry in three rounds, ns | 771, 783, 660 | 415, 394, 325 | |
| `bench peak --stores 4 --items 20000` with prefetch: sales that borrow | 0.45% | 0.45% | |
| Without prefetch: sales that borrow, and their median | 1.4%, 104 ms | 3.6%, 57 ms | |
| Without prefetch: p99 | 93 ms | 59 ms | |
| `bench flap --simulated`, 5 of 30 stores flapping: false refusals | 0.205% | 0.197% | 0.184% |
| Its p99, in virtual time | 2 ms | 2 ms | 35 ms |

Each is one run. The merge ran on a saturated machine, and the two `peak` runs on different VMs, where the p99 with prefetch was 8.8 and 12.9 ms and the
median 2.3 and 3.2 ms.

The expected cost of the reserve was the p99 without prefetch. That guess was wrong: more than 1% of sales borrowed in either design, so the p99 was
a borrow anyway, and one from the pool is the faster kind. `bench flap` does not separate the flapping stores' refusals from the others', so it
shows little. A redemption of more than 500 points elsewhere still depends on the home store.

A prefetch asked for the whole balance, so three stores that shared an account recalled it from each other. It now asks for at most 5,000 points, and the
shard shrinks it to the balance, which also saves the denial and the second borrow.
