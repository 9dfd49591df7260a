# K12: excess returns dropped out of their list

- **Found by** reading the documented limits.
- **Symptom.** Beyond about 8,000 excess returns of a store, or 250 reversals of a sale, `/v1/discrepancies` omitted some, and had
  `unlisted_returns` for that store.
- **Cause.** The list is in memory, and discarded what exceeded its limits.
- **Fix.** Those reversals go to 256 more files of the [index](excess-returns.md), ordered by the ids of their sales, so they share its checksums and
  checkpoint. Nothing updates them. A read checks the next page's sales against the archive, together with their other reversals.
  A node ignores an incomplete checkpoint of release 0.2.0, and scans again.
- **Rejected,** by argument: totals for each sale, which lose the deduplication that repeated scans need.
- **Cost.** A node with such files answers every read, also a stale one, between its rounds, and decodes the blocks of the page's sales. It also
  checks the sales that are no longer in excess, until a new scan discards them. On real processes, reading 9,901 entries, all but one with a
  missing original, took 1.3 s, and 1.9 s after a restart of all hubs.
- **Test.** `DiscrepancyTest.listsEveryReversalOfASale` and `ExcessReturnFinderTest`. Its two tests of the limits now assert them on the entries
  in memory, and the tests of eviction expect the whole list in place of `unlisted_returns`.

## No limit on the files

An index file has at most 8 MiB, and version 3 listed `unlisted_returns` beyond that. Now each of the 256 buckets continues in further files, and that
kind is gone. A read takes from a bucket only the lowest ids that fit 8 MiB.

| For one sale whose reversals exceed a file | Verdict |
|---|---|
| One entry with all of them, as the test first expected | Needs unbounded memory, and an entry must fit a message of 16 MiB. |
| Exact totals, and only the first reversals | The operator could not find the others. |
| An entry for each file, checked against no sale | Wrong if the sale is large: 300,000 units sold and 400,000 returned. |
| **An entry for each file, checked against what the earlier files left of the sale** | Chosen. The excesses add up, and the remainder is no larger than the sale. |

`listsTheReturnsThatExceedAnIndexFile` therefore pages through the entries, and checks their total and that each return is listed once. It replaces
`namesTheStoreWhoseReturnsExceedAnIndexFile`. Hubs can divide such a sale differently, so a reader that changes hubs between two of its entries may see a return twice or miss it.

**Measured cost and review** of the first fix. A model that did not write the fix read 10,000 excess returns of 400,000 archived sales in 11 to 14 s, in two runs, against 0.4 s
for 7,500. It found that the changed tests keep both memory bounds, but no longer checked `unlisted_returns`. `namesTheStoreWhoseReturnsExceedAnIndexFile` does.
