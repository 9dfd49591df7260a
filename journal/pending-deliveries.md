# Deliveries of items that a cut-off store does not know

Operations name items by keys that the shard assigns, so a cut-off store refused a whole delivery for one new product. The
options were judged by argument.

| Option | Verdict |
|---|---|
| Send the sku in the report, and let the shard resolve it | The ledger, the audit, the feed and each consumer would need a second kind of line. The store's record would need a correction too. |
| Provisional keys, rewritten after the heal | History blocks are immutable, and are encoded during the cut. |
| Let the shard create the item | A typing error becomes a product. |
| **Keep the line in the store's state, and record an ordinary delivery when the item arrives** | Chosen. Nothing beyond the store changes. |

The later delivery's sequence is a hash of the first one's identity and the line's index. Its position would have been simpler,
but two copies of one store would then record the line under two identities, and both would be merged.

At first the lines were only in the store's state. The simulation showed that a rebuilt store then lost an acknowledged, archived
delivery. A discard is therefore an operation too, and the seed of a rebuilt or salvaged store carries the lines that its history
leaves unresolved.
