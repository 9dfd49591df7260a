# With one shard down, a sale with goods in hand booked standby units as found

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** Shard 1 had no quorum. The store sold its `slice_if_cut` of an item of shard 2, 16 units of which 10 were exclusive, with
  `goods_in_hand`. It booked 6 as found, so the balance after the heal was 20 in place of 14.
- **Cause.** The fix of [N64](bug-n64-partitioned-cause-of-live-shard.md) suspended a live session only to avoid a refusal. A sale with goods in
  hand is not refused: it found what exceeded the exclusive part.
- **Fix.** From format version 3, a partitioned store suspends every session whose standby part the accepted operation can spend, before it
  books a find. That includes a sale above the whole slice, which finds only the excess.
- **Cost.** Such a sale costs the healthy shard a new epoch.
- **Test.** `ShardOutageTest.aSaleWithGoodsInHandFindsOnlyTheUnitsAboveTheWholeSlice`. The tester's scenario passes on real processes.
