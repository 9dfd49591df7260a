# A restore reordered an adjustment and a count

**Symptom.** A store with a record of 10 counted 60 during the upload of an adjustment of 50. The balance was 110, and 60 after a restore.

**Cause.** An adjustment got its stamp when it took effect, above that of every merged count of its item. A staged one takes effect after its upload, and a
positive one is acknowledged without a second upload. The backup then lacked the merge that had raised the stamp. A negative adjustment that waited for a recall
had the same defect, and took the time of the restore if the backup ended during its wait. Its client had only got 503, but reads had shown the result.

The options were compared by argument.

| Option | Verdict |
|---|---|
| Answer only once the execution is backed up too | A second upload for each adjustment, and reads still change at the restore. |
| Always use the request's time | A count that was merged before the request, from a store whose clock is ahead, would follow the adjustment. |
| **Assign the stamp when the command enters the log** | Chosen. It depends only on earlier entries, which every backup of the command has. |

Both ledgers now answer 60. That is also the better answer: goods are booked after they arrive, so a count that follows the request has seen them. Likewise
a count during a removal's wait no longer deducts the same loss a second time.

Import rows take their stamps from the same sequence, so staged commands keep their log order when the clock goes back. A row is normally not recorded
singly, so no period can start before it. It is recorded while a removal of its item waits.

**Not changed.** The reserve for backorders depends on the order of the merges, which a restore can change.

**Tests.** `RestoredAdjustmentTest` and `restore_reorders_adjustment.py`. The simulation's model had the old rule, that a stamp exceeds those of the counts
merged before its *execution*, and 12 of 60 runs failed. It now requires that of the counts merged before its request, and that stamps rise in the order of the requests.
It also orders a row that the shard applies itself by its request.
