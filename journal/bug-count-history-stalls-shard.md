# An item's count history stalls its shard

- **Found by** an independent tester, a model: `count_history_stalls_shard.py`.
- **Symptom.** With 300,000 counts of an item, one waiting adjustment took 22 to 41 s, and healthy stores lost their leases.
- **Cause.** Splitting a period read every difference of the item, at each review. They also lengthened the bucket of unrelated keys.
- **Fix.** The differences are a list outside the hash table, and each has the highest earlier stamp, so a scan stops at the adjustment.
- **Test.** `CountStampTest.anAdjustmentReadsOnlyTheCountsThatFollowIt`.
- **Cost.** An adjustment whose `effective_at` precedes more than 16,384 counts of its item is refused. The file is still never pruned.
