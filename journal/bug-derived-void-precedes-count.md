# A salvage lost the units of a void that followed a count

- **Found:** by an independent tester, a model, on real processes.
- **Symptom:** a store sells 30 of 100 units in a cut, and is rebuilt. It counts 70, and the till then voids the sale. After the salvage of a disk with the sale,
  the balance was 70 instead of 100, and the audit passed.
- **Cause:** the derived void had the time of the salvaged sale, so `CountReplay` ordered it before the count.
- **Fix:** it has the time of the till's earliest void, if that is later. The tester's script now passes.
- **Not tested:** a shard that is restored from before the salvage of its own gap assumes that it has merged every salvaged operation with a time in that gap. For a
  derived void, the void's time now decides that, in place of the sale's.
- **Tests:** `LateSalvageTest.voidAfterACountReturnsTheUnitsOfASalvagedSale` and `countAfterAVoidIncludesTheUnitsOfASalvagedSale`.
