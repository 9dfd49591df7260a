# Compaction without re-encoding the open block

The archive took 23% of a hub's CPU at peak. Every two minutes it decoded and encoded each store's open block, 16,000
operations on average, however few were new. Only the last option was built; sizes are from [the block format](archive-format.md).

| Option | Verdict |
|---|---|
| Never merge files | A quiet store's blocks take 37 to 72 bytes a sale. |
| Keep small blocks in the journal until they fill a block | One encoding, but up to 530 MB of heap and of replay for 225 stores. |
| Append small blocks to a file for each store | One encoding, but a new format, and 72 bytes a sale until the block is full. |
| **Write each tail as an ordinary block file, and merge those once** | No new format or message. A file below 2,048 operations is still extended. |

Thread CPU time of the storage for 100,000 operations that arrive once a second, in the simulator, whose own cost is included.
The range of three warm runs on a saturated 32-core machine:

| Operations a second | Before, µs each | After | Bytes each, before and after |
|---|---|---|---|
| 33 | 14.9 to 15.7 | 5.5 to 6.4 | 26.2, 26.4 |
| 3 | 120 to 127 | 20 to 22 | 26.2, 26.3 |

The price is that a store's unmerged files, at most one block's worth, compress like small blocks: an estimated 32 to 35 bytes a sale.

A merge deletes files that a reader may have listed. It therefore never splits a file, and a read follows the index to the
file that replaced it. Deletions are synced one by one, in ascending order: otherwise a power loss could keep a middle file
and lose the last, and the names would then show a shorter history.

## The archive's event loop

Announcements, fetches and journal appends grow with the stores, so the whole archive moved to a thread of its own. The
network's thread was rejected because audits would then delay borrows there. The ledger publishes the fence for history every
100 ms, which is a lag that a follower may have anyway. The gain was not measured.
