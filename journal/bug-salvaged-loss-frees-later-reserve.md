# A salvaged loss frees a later sale's reserve (open)

- **Found by** a tester, a model, on real processes.
- **Symptom.** Records of 20 and 30. Store 1 counts 5 in a cut, is rebuilt, sells 35 and counts 0. After the salvage, the balance is 15 instead of 0, and store 2 sells those units.
- **Likely cause,** by reading. The shard merges the salvaged loss after the later count's reserve, and takes it for the handover, although the sale follows it. The order of two
  salvages changed the balance in 11 of the tester's 639 random histories, perhaps for the same reason.
- **Fix.** Not attempted.
- **Test.** `LateSalvageTest.aSalvagedLossReleasesNoReserveOfALaterSale`, which is expected to fail.
