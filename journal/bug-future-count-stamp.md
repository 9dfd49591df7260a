# A store's fast clock moves every later adjustment

- **Found by** an independent tester, a model: `future_count_stamp_doubles_adjustment.py`.
- **Symptom.** After one count from a clock two days ahead, a cut-off store's count of another item doubled an adjustment.
- **Cause.** An adjustment is stamped after the item's counts, and the shard's stamps never decrease.
- **Fix.** A count that is over a minute ahead is merged under the shard's time. The record file keeps that stamp for the count's revisions.
- **Test.** `CountStampTest.aCountFromTheFutureDelaysNoLaterAdjustment`.
