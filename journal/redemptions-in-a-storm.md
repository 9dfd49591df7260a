# Redemptions in a storm

## What the borrows were

`bench storm` with four stores, of which two were cut off, logged every sale that borrowed. From 10 s before the heal, 34 sales of the connected stores did:

| Sales | Count |
|---|---|
| Redemptions that were refused as `exhausted` | 23 |
| Sales that borrowed stock | 9 |
| Redemptions that were accepted, both during the merge | 2 |

The refusals were right. The generator had credited its members with the points of the unmerged backlogs, which no connected till would show. Connected stores
now redeem without those points. Cut-off stores still redeem with them, so their false refusals compare with earlier runs. **This corrects the benchmark, and is no
gain of the product.**

With the same seed after that correction, no redemption was refused as `exhausted`. In the same period, 13 sales of the connected stores borrowed stock, about 0.6%
of their sales, and two borrowed points during the merge. Both runs were on a shared machine at a load average above 100, so their latencies say little.

## Refusing from a prefetch's answer: not built

A redemption above the balance borrows once more after its prefetch, and is refused a round trip later. A refusal is final, and
[two](bug-d2-prefetch-denial.md) [bugs](bug-stale-denial.md) were stale ones.

| Option | Why not |
|---|---|
| Refuse from the prefetch's balance for 1.5 s | A credit in that time, such as a goodwill adjustment at the till's request, is ignored. |
| The same, and the shard revokes that balance at a credit | The hub can acknowledge the credit before the revocation arrives. |
| The credit waits for the revocation | It is exact, but every earning and adjustment of a prefetched account then depends on a store's link. |
| A linearizable read in place of the borrow | It takes the same round trips. |

So an exact refusal costs one round trip, which it takes now. A till that offers the `balance` of `GET /v1/accounts/{account}` meets it only in a race.

## Redeeming before the merge: not built

A store in recovery spends only exclusive parts, so a redemption waits from the start of the epoch until its grant, which follows the merge. Most of a storm's queueing
precedes that, while the store is still partitioned, and a prefetch hides one second. The first run had one such sale, which waited 707 ms. The second
had four, of 44 to 705 ms, within 0.7 s. That is 1.2% of the recovering stores' sales in 5 s, **so they can still set that window's p99.**

| Option | Why not |
|---|---|
| Spend standby points until the first report is answered | The shard may be promoting those points. The store repairs a promotion's shortfall by creating the units, so the points would be spent twice. |
| Book the whole redemption as an overdraft, up to the slice | The slice stays spendable in the next cut, which doubles the [bound on an overdraft](../docs/loyalty.md#the-most-that-one-member-can-overdraw). |
| The same, up to the allowance | The bound holds, but about half of the redemptions exceed the default cap, and would still wait. |
| Grant ahead of the merge | The ledger lacks the backlog's redemptions, so it would grant spent points to a connected store. |
| Merge while the store is still partitioned, and begin the epoch afterwards | It is exact, and leaves only a round trip. But claims and refills depend on the merge being the epoch's first report. **It is the option to build next.** |
