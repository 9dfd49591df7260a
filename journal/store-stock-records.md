# Stock records in a store's memory

Format version 2 gives each item six values in place of one: the exclusive and standby parts, the stock record, the position of
the last count, the found quantity and its limit. As arrays of longs they would take 19.2 MB for 400,000 items, against 3.2. Each
line of a sale also updates two of them.

## Memory

`PackedLongs` stores each page of 1,024 values in 0, 1, 2, 4 or 8 bytes a value. With 400,000 items, all carried and counted
and one in twenty weighed, the heap of the whole state grew from 9.1 MB (commit 4a6757b) to 12.4 MB, in one run each. A hash
table of the carried items was not built: found limits exist for every item, and a snapshot would have to copy it on the event loop.

## Time

`StoreCostTest` with 1,500,000 sales of ten lines, alternated with 4a6757b on a shared, busy machine of 32 cores. Medians,
with those of 4a6757b from the same series in parentheses. Runs of one build differed by up to 30%.

| Change, cumulative | Runs | Apply, µs a sale | Report of 720,000 sales, s |
|---|---|---|---|
| Separate columns; two effects a line | 3 | 3.97 (2.65) | 2.20 (1.29) |
| One effect a line, so one lookup in a report | 3 | 3.40 (2.65) | 1.66 (1.29) |
| The same, in a second series | 5 | 3.91 (2.63) | 1.78 (1.53) |
| The exclusive part and the record interleaved | 5 | 3.42 (2.63) | 1.70 (1.53) |
| The same, in a third series | 5 | 3.51 (2.82) | 1.89 (1.70) |
| A covered basket is checked without a hash table, and its cache misses overlap | 5 | 3.25 (2.82) | 2.01 (1.70) |

The first guess was that narrow pages would pay for the second column. They did not: the profile gave a fifth of the apply time
to the record's cache miss. About 0.4 µs a sale remains, beside some 15 µs that a saturated store spends on one. The effect on
`bench store` was not measured here.

## Versions

The version of an event's effects is a field of its outcome, at 2 bytes a sale. A version in each segment's header would have
needed a new segment at the upgrade, and every reader of a record to know its file.

A follower parses a request and forwards the result. During an upgrade its leader may run the old code, which would commit
an unknown operation type and halt. So until the store is at version 2, a follower forwards such a request as its JSON body.
