# What the fixes of version 3 cost one store

`escrow bench store --seed 1 --items 50000 --warmup-s 5 --duration-s 10 --peer-duration-s 1 --saturated-s 10` ran on a 32-core VM,
alternately on a404ead3 and on 5883ba34. Later fixes are not included.

| | a404ead3 | 5883ba34 |
|---|---|---|
| p50 at 33 sales/s, ms | 1.60, 1.22, 1.33 | 1.45, 1.47, 1.43 |
| p99 at 33 sales/s, ms | 4.44, 3.08, 4.44 | 3.67, 4.11, 2.73 |
| Operations in the run, nearly all from saturation | 687,318; 837,436; 816,796 | 767,007; 797,704; 804,915 |

The medians of p50 and of the operations are worse, by 9% and 2%, and both lie within a404ead3's range. A storm was not measured,
although each fence now scans the shard's items (D1).
