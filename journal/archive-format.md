# The block format

The goal was 32 bytes an archived sale. A sale has ten lines, and an item key and a price take about 30 bits a line, so
plain columns could not get there. An estimate from the traffic's entropy gave 27 to 29 bytes with a dictionary per block.

Sizes are bytes an operation on the generated traffic (400,000 items, 12 million accounts, 20 tills, seed 5).

| Operations in a block | 33 | 1,024 | 8,192 | 16,384 | 32,768 |
|---|---|---|---|---|---|
| Store 1 | 72.2 | 36.6 | 29.6 | 27.7 | 26.1 |
| Store 900 | 70.5 | 34.5 | 27.3 | 25.7 | 24.4 |

A second of history misses the goal by more than twice, so the hubs compact. The limit is 32,768 operations, because a
lookup decodes a whole block, which takes about 10 ms. Of store 900's 24.4 bytes, 15.5 are item indexes, 3.2 quantities,
1.9 accounts and 1.0 the item dictionary with its prices.

Each choice, undone by itself, at store 1:

| Variant | Bytes |
|---|---|
| As built | 26.1 |
| A price on every line, not only when it changes | 35.2 |
| One quantity column, not a second one for weighed items | 27.4 |
| zstd level 3 with its default match length, not level 1 with matches of at least 7 | 26.5 |
| The dictionary in key order, not by frequency | 25.8 |

The last row was a surprise: the simpler order won. The generator gives popular items neighboring keys, which a real
catalog does not. With the keys scrambled, frequency order takes 27.0 bytes and key order 28.7, so frequency order stayed.

## Speed

One thread decoded 3.2 to 3.6 million operations a second into objects and summed their quantities, and encoded 0.65 to
0.87 million (thread CPU time; the 32-core machine had a load of about 45, and other runs were up to twice as slow). A
decoder that sums straight from the columns could approach the 10 million of the design's prototype. It was not built:
216 million sales are about 65 core-seconds of decoding at each hub, spread over 24 threads, and one decoder serves
paging, compaction, the audit and the rebuild.

## Files

| Option | Verdict |
|---|---|
| An append-only file for each store | 225 fsyncs a second on each hub node, beside the Raft log. Repair and retention would rewrite whole files. |
| A key-value store | Native code cannot run in the simulation, and it would rewrite blocks that never change. |
| A file for each block, and one shared journal for small blocks | Chosen. At most 50 journal fsyncs a second. File names are the index; repair, compaction and retention replace or delete one file. |
