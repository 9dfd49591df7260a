# N69: two counts shared a feed id

- **Found by** an independent tester, a model. I3's fix caused it.
- **Symptom.** Concurrent clients sent equal counts of an item, with sales in between. 28 of 3,194 feed entries repeated an id, so a
  consumer that skips known ids had a wrong balance.
- **Cause.** The id was a hash of the item, the quantity and the millisecond.
- **Fix.** It also has the count's till and sequence, which a store's report and the archive both know.
- **Cost.** Format version 3. Nine bytes for each line of a count in a report.
- **Test.** `CountCorrectionTest.equalCountsInOneMillisecondHaveDistinctFeedIds`.
