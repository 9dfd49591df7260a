# N76: one damaged bit in `chain-id` stopped a store node

- **Found by** an independent tester, a model.
- **Symptom.** The node exited at every start, and called its directory another chain's.
- **Cause.** The file had no checksum.
- **Fix.** It has one, and a damaged file counts as absent, so the node writes it again.
- **Test.** `SalvageInputTest.damagedChainIdIsRewritten`.
