# G14: a wrong `--from` directory was merged, or ignored

**Found by** an independent tester, a model.

**Symptom.** `store salvage --from` merged a disk of a deleted pilot chain, and sent its supplier charge. `store rebuild --store 1
--from` with a disk of store 2 ignored it and exited 0, so the operator believed that store 1's sales were merged.

**Cause.** A data directory named its node, but not its chain. `store rebuild` and `store retire --lost` filtered the logs by store.

**Fix.** A store node writes `chain-id`, a hash of the gift-card secret, into its data directory when it starts, and every
`--from` compares it. Those two commands refuse another store's directory before they change anything. A directory from which no
node of this release has run has no such file, so its chain cannot be checked.

**Test.** `SalvageInputTest`.

**Still open.** Release 0.2.0 wrote no identifier of the chain. A comparison with the history cannot replace it: a store that forked before its
first upload shares no operation with the history either. Refusing every such directory would lose the sales on the chain's own old disks.
`directoryOfAnotherChainWithoutAChainIdIsRefused` is expected to fail.
