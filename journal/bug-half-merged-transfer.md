# A lost store left half of a transfer

- **Found by** an earlier review of the salvage, by a model.
- **Symptom.** A store lost all disks when one shard had merged an operation, and neither the other shard nor an archive had it. A transfer then created or destroyed points or money.
- **Cause.** A report has only its own shard's sums, and the history follows about a second later.
- **Fix.** Both reports of a transfer between shards carry it as a history block. It stays in the undo log and then in the gap, from which `GapBooker` appends it. The other shard
  merges it like any salvaged operation.
- **Cost.** About 144 bytes in each of those two reports. A sale's report is unchanged.
- **Test.** `HalfMergedTransferTest`, in both directions. All four cases fail without the blocks.

## Sales are still open

Any shard can be the only one that merges a sale, and the store can be lost at that moment. So either every report has the other shards' parts, or no shard may merge before another
node has them, or a merged part must be taken back.

| Option | Result |
|---|---|
| Every report carries its operations | Built, by dropping the condition in `ReportBuilder`: `saleThatOnlyOneShardHasMergedCountsAtAllOrAtNone` passed. Not kept, for the cost below. |
| The same, only while another shard is silent | Not built. It misses the sales before the silence is detected, and multiplies the reports when the hubs are overloaded. |
| Report only what a hub has retained | Not built. Every borrow and lease renewal would wait for another round trip and an fsync. |
| Take the merged part back | Not built. It drops an acknowledged sale that the hubs know, and lets its gift-card payment be spent again. |

The cost was measured with the encoders alone, for 4,000 report intervals of 17 synthetic baskets on 8 shards. 99% of the baskets span shards. The blocks took their cheapest
form, one for each interval, which all eight reports share.

| | Now | With the sales |
|---|---|---|
| A report | 311 bytes | 1,509 bytes |
| A store's reports, derived | 40 kbit/s | 193 kbit/s, of a required uplink of 256 |
| A shard's Raft log and backup at 1,800 stores, derived | 1.1 MB/s | 5.4 MB/s |
| The CPU time to encode an interval | 67 µs | 151 µs |

None of the options covers a long cut, whose sums reach the shards before its history does.
