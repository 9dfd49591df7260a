# Points: the whole balance at home, or a reserve in the pool

The home store held an account's whole balance as exclusive. A redemption anywhere else needed a recall, so a flapping home store refused 68% of
small redemptions at other stores, and every redemption in a storm opened a claim.

The three designs are values of the system property `tune.points` at commit 5d4c5aa. In each, the home store's slice is the whole balance.

| Points kept in the pool | None | 500 | **All** |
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
a borrow anyway, and one from the pool is the faster kind.

A reserve of 500 was chosen first, for its p99 in `bench flap`. But a larger redemption elsewhere still needed a recall, and the figure above does not
separate the flapping stores' refusals from the others'. The 35 ms had another cause: flapping stores waited for borrows that a prefetch had
already failed to get, and a cut dropped their prefetches. So the default is now all, and the reserve of 500 is the parent of commit cde4bd7.

| `bench flap --simulated --stores 30 --items 20000 --duration-s 120 --seed 2` | 500 | 500; prefetches detect and outlast a cut | **All**, with that too |
|---|---|---|---|
| Sales that wait for a borrow at the flapping stores | 0.75% | 0.14% | 0.13% |
| Their epochs, for 72 cuts | 60 | 66 | 66 |
| Their false refusals | 0.122% | 0.122% | 0.093% |
| The other stores' false refusals | 0.013% | 0.013% | 0.003% |

Without prefetch, 3.9% of the sales of twelve real stores now borrow. A saturated store at first lost about a fifth of its rate, because any
earning returned an account's prefetched points to the pool; commit 8098c70 keeps them until their redemption.

The refusals that remain elsewhere are of stock: the buyer needs a unit whose exclusive part is at the cut-off store, and no other store has one.
P2 forbids granting it. Limiting a flapping store to its own record would avoid some, but needs a pass over its items after each cut, and was not built.

A prefetch asked for the whole balance, so three stores that shared an account recalled it from each other. It now asks for at most 5,000 points, and the
shard shrinks it to the balance, which also saves the denial and the second borrow.
