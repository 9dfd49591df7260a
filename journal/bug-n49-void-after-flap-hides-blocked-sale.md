# N49: void after flap hides blocked sale

- **Found by** an independent tester, a model.
- **Symptom.** A store voids a merged sale in a cut that began within 30 s of a heal. The void hides a later sale of a blocked
  item.
- **Cause,** by reading. Reversals.isInPresentCut compares with Session.getMergedPosition, which ProgressRecorder commits only
  every 30 s. The merged sale counts as part of this cut, so its void offsets the new sale.
- **Fix.** The store cannot know what the shard has merged, so the shard decides. A void's outcome has its sale's position. A
  report lists the voided lines of sales that precede its range, each with that position, and `BlockedSales` adds back those at or
  before the merged position. A rebuild's report omits the voids of the sales that it adds itself.
- **Cost.** Those lines are not summed, so they count towards a report's limit of 4,000 observations. A rebuild keeps the sequence
  of each unmerged sale in memory, once for each shard. The unreleased field `is_voided_sale_earlier` is replaced.
- **Test.** `BlockedItemTest.aVoidOfASaleThatWasMergedBetweenTwoCutsHidesNoSale`.
