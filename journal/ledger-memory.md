# The ledger's memory layout

## Options

| Layout | Per hub at 1,800 stores | Why not |
|---|---|---|
| A dense 32-bit cell per store and item | 2.9 GB, and as much again for demand | 91% of the cells never change; some slices exceed 32 bits. |
| A `long[]` per key | About 1.2 GB for accounts alone | 12 million objects for the collector, and a snapshot must visit each. |
| Rows and per-key hash tables in copy-on-write pages (chosen) | 1.0 GB after the import, 1.6 GB after a minute at peak | |

The first two rows are arithmetic; the third is `state_size_bytes` of the full chain. Cells are added as stores sell
items for the first time, up to about 65 million.

A store that never sold an item holds its initial share through one bit. A store that connects after an import also
gets the bit rather than a cell: otherwise importing before the stores start would create 720 million cells.

Capturing a 318 MB shard took 7 ms warm and 50 to 70 ms cold; writing it 0.2 s and restoring it 0.4 s, without disk.

## Merge speed

One shard of the full chain in one process (50,000 items, 1.5 million accounts, 1,800 sessions), on a shared 32-core VM
under other load. The storm is 300 reports of 22,500 keys. The profile was all cache misses: hash index, page header,
row, cell.

| Change | Peak, ns an entry | Storm, ns an entry |
|---|---|---|
| None | 1,180 | 1,410 |
| Transparent huge pages alone | 1,160 | 1,180 |
| Prefetch a whole report alone | 640 | 1,380 |
| Skip account refills after a cut alone | 1,510 (noise; it does not apply) | 850 |
| That, and prefetch 64 keys at a time (chosen) | 750 | 520 |

Prefetching a whole large report gained nothing, because the rows had left the cache again before they were used. At
520 ns a storm costs each shard 3.5 s of its event loop.
