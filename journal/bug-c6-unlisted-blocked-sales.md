# C6: sales of a recalled item were not listed

- **Found by** independent testers, models.
- **Symptom.** A cut-off store voided an earlier sale of an item, and sold one unit after its block. No `blocked_item_sold`
  appeared. Neither did one for 7 units that a rebuild merged.
- **Cause.** `BlockedSales` compared the item's sold total, which is net of voids, and saw only reports.
- **Fix.** From format version 3, a report also has the units that void sales from before the cut, and the shard adds them back.
  A rebuild is observed like a report.
- **Cost.** A field in the void's outcome, and one in the report. The quantity errs upwards: it includes a voided sale that a
  salvage merges, or that was made while connected and not merged before the cut.
- **Tests.** `BlockedItemTest.aVoidOfAnEarlierSaleHidesNoSaleAndAVoidedSaleIsNotListed` and `salesThatARebuildMergesAreListed`.
