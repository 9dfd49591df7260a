# Repeated counts exhausted a store's heap

- **Found by** an independent tester, a model: `repeated_counts_exhaust_store_heap.py`.
- **Symptom.** From about the 138th count of 60,000 items, sales took seconds on a heap of 1 GiB.
- **Cause.** Each item keeps its last 256 steps for corrections and voids, and nothing bounded their total. Encoding them had cut their size to a quarter, which only moved the limit.
- **Fix.** Once the encoded steps exceed 128 MiB, the leader commits a position that halves the retained range. A correction or a void of an older operation gets `original_expired`, as after
  the retention period. Each write then frees the expired steps of four other items, because an item that nobody touches would keep them.
- **A second cause.** Each line decoded and encoded all steps of its item as Protobuf messages, which took 11 of 14 stack samples, and the script did not end within 900 s. In memory the steps
  are now plain varints, in `PackedSteps`. Snapshots keep their format, and convert them on their own thread.
- **Why the leader decides.** A node that has loaded a snapshot has applied every expiry, and another has not, so their sizes differ.
- **Rejected, by argument.** Fewer steps for each item, by the number of items: it costs every large store, and a till's name can make a step eight times as large.
- **Tests.** `StepMemoryLimitTest`, `StockDetailsTest.writesOfOneItemFreeTheExpiredStepsOfAllOthers`.
- **Cost.** Above about 4 million lines of counts, deliveries and write-offs a week, they can be undone for less than a week. After each expiry, a write also rewrites four entries, until all are done.
