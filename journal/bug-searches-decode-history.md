# The feed and each salvage step decoded a store's whole history

- **Found by** an independent tester, a model: `salvaged_pickup_scans_history_in_feed.py`. Reading the other searches found the rest.
- **Symptom.** A feed page with a salvaged pickup took 2 to 4 s at 80 million lines, and always got 503 at 340 million.
- **Cause.** A header has each till's range of sequences. Those of the store's own tills are hashes, so nearly every block admits them. Nothing in a header described voids, counts or orders.

| Search | Decoded before | Now |
|---|---|---|
| The feed's id of a salvaged void that undid a sale | Every block with a pickup | Nothing: such an id never needs a suffix |
| Any identity | Every block that admits it | Only a block whose first five columns have it |
| The voids of a page's operations, twice for each page; a sale's void | Every block | Those whose index admits the original |
| The voids without a sale, for a restart point | The first column of every block | Those whose index has one |
| The open orders, in each step and each prune | Every block with an order | Those with an open order or an earlier version of it |
| Whether an uncertain item was counted, in each audit | Every later block | Those with a count |
| The predecessor of a confirmed request | Its generation and all later ones | Backward, until it is found |

- **Fix.** Each header has a `BlockIndex`, and `HistorySearch` and `OrderEvents` use it.
- **Rejected, by argument.** A cache at each hub: its first use after a restart still decodes everything, and 300 stores would evict each other. A Bloom filter: a page of 1,000 identities matches every block.
- **Tests.** `HistorySearchTest`, whose skipped blocks cannot be decoded.
- **Cost.** A header grows by 2 bytes, a range for each till that a void names, and 8 bytes for each order that the block opens or closes but not both. Blocks of earlier releases have no index,
  and are decoded as before. A search still reads every header, and a search for a hashed identity reads every file that has its till.
