# What version 4 and its backup cost

| Subject | Cost | Measured on |
|---|---|---|
| A hub | 7 to 10% more CPU at the peak and in a storm, for all of version 4. A storm's history takes 25% longer. | An idle machine |
| A signup | One upload and one commit: about 25 ms plus the upload in the simulation, and 61 ms on real processes | Virtual time; a shared machine |
| A borrow | Nothing measurable | All three |
| A stock import | 2.4 times as long as in 0.3.0 at first; 1.2 times after a fix, at smaller sizes | An idle machine; a shared machine |

## A hub

`escrow bench hub --stores 1800 --shards 1 --load-divisor 8 --seed 1` ran alternately on 0.3.0 (148166bd) and on 3da1a0e2, on a 32-core AMD EPYC VM
with 128 GiB and ext4. It ran nothing else, but its host had other tenants. No run had an error. The repository was a directory on the same
disk, and grew to 824, 844 and 837 MiB. No run was without the backup, so the table does not separate it from the stock redesign.

| Runs 1, 2, 3 | 148166bd | 3da1a0e2 |
|---|---|---|
| Stock import, s (worse) | 118.5, 101.0, 100.6 | 238.6, 238.4, 239.0 |
| Mean hub cores during it | 0.95, 0.83, 0.82 | 0.58, 0.58, 0.57 |
| Import of products and accounts, s | 8.7, 6.8, 6.8 | 7.1, 7.2, 7.7 |
| Peak: mean hub cores (worse) | 0.554, 0.533, 0.517 | 0.577, 0.576, 0.575 |
| Peak: borrow p50, ms (57 to 73 borrows) | 90, 88, 89 | 91, 93, 90 |
| Peak: borrow p99, ms | 160, 135, 152 | 127, 127, 125 |
| Peak: prefetch p50, ms (about 6,570) | 114, 111, 112 | 112, 111, 112 |
| Peak: prefetch p99, ms | 185, 166, 174 | 157, 160, 158 |
| Storm: balances, s (goal 5: missed) | 23.9, 18.0, 18.9 | 16.4, 18.3, 20.6 |
| Storm: history, s (worse; goal 15: missed) | 16.8, 15.8, 15.7 | 17.7, 19.7, 21.6 |
| Storm: leases lost by recovering stores; the others lost none | 18, 0, 0 | 1, 2, 0 |
| Storm: mean hub cores (worse) | 1.31, 1.36, 1.37 | 1.46, 1.48, 1.44 |
| Storm: busiest hub's cores (worse) | 2.27, 2.35, 2.36 | 2.59, 2.70, 2.56 |
| Storm: borrow p50, ms | 143, 96, 98 | 92, 107, 102 |
| Storm: borrow p99, ms | 1176, 404, 361 | 303, 461, 384 |
| Storm: recovering stores' borrow p50, ms | 331, 214, 178 | 171, 225, 212 |
| Storm: their borrow p99, ms | 1448, 1328, 1077 | 455, 872, 1131 |
| Storm: borrow timeouts | 44, 2, 2 | 0, 0, 2 |
| Storm: driver lag, ms (above 100 it inflates the times) | 168, 190, 114 | 136, 116, 117 |
| Largest hub process's peak RSS, MiB (VmHWM, read every 2 s) | 9398, 8400, 8274 | 8874, 8817, 9677 |
| Whole run, s | 383, 338, 341 | 485, 485, 484 |
| VM's wait for host CPUs, s | 139, 6, 10 | 5, 20, 80 |

"Worse" marks ranges that do not overlap. [The backup's journal](backup-log.md#what-it-costs) compares one build with and without a backup at 300
sales a second, where the difference in CPU time was within the noise.

## The stock import

Its cause was [a wait for periodic reports](stock-import.md#a-batch-waited-for-four-report-intervals), not the backup. These runs of `escrow bench hub
--shards 1 --seed 1 --storms 0 --warmup-s 1 --duration-s 2` are from a **shared machine**, whose 32 cores had a load of 60 to 110. The two
runs of a row ran at the same time, so only they can be compared. The time includes the final wait for the grants.

| `--stores`, `--load-divisor` | After the fix, s | The other build, s |
|---|---|---|
| 256, 8 | 31.3 | 44.1 before the fix |
| 768, 32 | 55.1 | 105.1 before the fix |
| 256, 8 | 40.5 | 34.4 on 0.3.0 |
| 768, 32 | 37.5 | 32.0 on 0.3.0 |

The import still takes about 17% longer than in 0.3.0. Its rows now travel to the store and back before the answer, and wait for an upload. The
run with 1,800 stores was not repeated.

## A signup, an adjustment and a borrow

Two local clusters of dfaaf852 ran at the same time on the **shared machine**, at a load of 75 to 110: `escrow cluster up --stores 3 --shards 1
--wan-rtt-ms 20 --hub-rtt-ms 25`, one with its default directory and one with `--no-backup`. One client for each repeated this 100 times, at the
leaders: create an item, sign up an account, add 5 units, and sell 4, which needs a borrow. The first 10 rounds are omitted, so p99 is the
maximum. One run, in ms:

| | No backup: p50 | p99 | Backup: p50 | p99 |
|---|---|---|---|---|
| Signup | 109 | 135 | 169 | 231 |
| Adjustment, until the stores have it | 206 | 326 | 245 | 577 |
| Sale with a borrow | 73 | 113 | 70 | 94 |

On virtual time, a signup takes 71 ms without a backup, and 98, 146 and 497 ms with uploads of 2, 50 and 400 ms. A borrow takes 93 ms in each case.

`bench store` and a repository on S3 were not measured.

## After the fence sweep

[Performance](earlier-figures.md#a-storm-on-version-040) has three alternating runs of each of two storms. At 900 stores, balances take 0.59 of the time of 0.3.0, and
history 0.58. Only the sum of the changes was timed on an idle machine; [the storm's merge](storm-merge.md) has the CPU time of each.

The same runs show that the stock import still takes 1.7 times as long as in 0.3.0. The factor of 1.2 above was of smaller sizes, and does not hold here. [Its cause](stock-import.md#the-cost-of-a-row) was found later.
