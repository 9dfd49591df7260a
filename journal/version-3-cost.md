# What the fixes of version 3 cost

## At 5883ba34

`escrow bench store --seed 1 --items 50000 --warmup-s 5 --duration-s 10 --peer-duration-s 1 --saturated-s 10` ran on a 32-core VM,
alternately on a404ead3 and on 5883ba34. Later fixes are not included.

| | a404ead3 | 5883ba34 |
|---|---|---|
| p50 at 33 sales/s, ms | 1.60, 1.22, 1.33 | 1.45, 1.47, 1.43 |
| p99 at 33 sales/s, ms | 4.44, 3.08, 4.44 | 3.67, 4.11, 2.73 |
| Operations in the run, nearly all from saturation | 687,318; 837,436; 816,796 | 767,007; 797,704; 804,915 |

The medians of p50 and of the operations are worse, by 9% and 2%, and both lie within a404ead3's range. A storm was not measured,
although each fence now scans the shard's items (D1).

## At 4f1e7af5

`escrow bench store --seed 1` and `escrow bench storm --stores 10 --cut-stores 4 --warmup-s 60 --seed 1` ran on an otherwise idle 32-core VM,
alternately on the two commits. No run had an error or lost a lease.

| | a404ead3 | 4f1e7af5 |
|---|---|---|
| Store: p50 at 33 sales/s, ms | 1.35, 1.54, 1.60 | 1.65, 1.43, 1.63 |
| Store: p99 at 33 sales/s, ms | 6.54, 2.72, 3.06 | 3.73, 3.39, 2.95 |
| Store: saturated sales/s | 64,487; 67,141; 66,193 | 56,503; 71,671; 62,793 |
| Storm: balances, s | 1.41, 1.26, 1.25 | 1.32, 1.29, 1.52 |
| Storm: history, s | 11.0, 11.0, 11.0 | 9.8, 9.9, 12.2 |
| Storm: p99 of the other stores, ms | 10.9, 8.7, 9.2 | 8.6, 8.2, 14.4 |
| Storm: that p99 in the worst 5 s, ms | 57.1, 41.0, 41.7 | 45.6, 55.0, 62.5 |
| Time that the VM's cores waited for the host's, s | 69, 23, 50 | 92, 19, 317 |

The medians are worse for the store's p50 (6%), its p99 (11%), its saturated rate (5%), the storm's balances (5%) and the worst 5 s (32%).
Those 5 s exceeded 50 ms in two runs, against one before. The ranges overlap in every row, and the last run shared its host the most.

## One shard of 1,800 emulated stores

`escrow bench hub --stores 1800 --shards 1 --load-divisor 8 --seed 1` ran alternately on a404ead3 and on 45b429ae.
[Performance](earlier-figures.md#version-030) has each run. The storm's balances take three times as long, 17.3 s against 5.8 s at the median,
and the ranges do not overlap. Five recovering sessions lost their lease in the three runs, against none.

A profile of two hub nodes, in one more run on a busy machine, shows the ledger's thread saturated throughout the merge. Of its samples, 40% were in
`Refills.requestPassesAfterFence`, the scan that fixed D1: about 8 s for 300 fences. That work is bounded by the shard's items, and the balances stay
within P5's 60 s, so nothing was tuned. Eight shards that share a hub's cores were not measured, and 0.2.0 already needed 20 s there.

The stores also fetched 3.6 to 3.9 GB of allowances during the storm, against 0.2 to 0.4 GB. The measured window is longer, and may include a publication
that fell after it before. That was not traced.

## The release

[Performance](earlier-figures.md#version-030) has three alternating runs of `bench store` and of a small storm, on a404ead3 and on 318f1210.
The medians are worse for the saturated rate (6%), its p99 (7%), its memory (12%) and the storm's history (11%). The ranges overlap in each.
