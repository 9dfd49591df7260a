# C6: sales of a recalled item were not listed

- **Found by** independent testers, models.
- **Symptom.** No `blocked_item_sold` appeared for 7 units that a rebuild merged. Nor does one appear if a cut-off store voids
  an earlier sale of the item, and sells as many units after its block.
- **Cause.** `BlockedSales` saw only reports. It also compares the item's sold total, which is net of voids.
- **Fix.** From format version 3, a rebuild is observed like a report.
- **Cost.** None.
- **Open.** The void. A report must also carry the units that void sales from before the cut, for the shard to add back.
- **Tests.** `BlockedItemTest.salesThatARebuildMergesAreListed`. `aVoidOfAnEarlierSaleHidesNoSaleAndAVoidedSaleIsNotListed` is
  expected to fail.
