# G14: a wrong `--from` directory was merged, or ignored

**Found by** an independent tester, a model.

**Symptom.** `store salvage --from` merged a disk of a deleted pilot chain, and sent its supplier charge. `store rebuild --store 1
--from` with a disk of store 2 ignored it and exited 0, so the operator believed that store 1's sales were merged.

**Cause.** A data directory named its node, but not its chain. `store rebuild` and `store retire --lost` filtered the logs by store.

**Fix.** A store node writes `chain-id`, a hash of the gift-card secret, into its data directory when it starts, and every
`--from` compares it. Those two commands refuse another store's directory before they change anything.

Release 0.2.0 wrote no identifier of the chain. Such a directory is accepted only if the history has one of its operations, with the same
identity and millisecond. A store that forked before its first upload shares none either, so `--assume-same-chain` overrides the refusal.

**Cost.** The operator must add that option for an own disk from 0.2.0 whose operations are all pruned, lost by a restore, or were never uploaded.
Without a running hub, the refusal takes 60 s.

**Tests.** `SalvageInputTest` and `from_without_chain_id.py`.

The refusal changes a runbook, unless the disk [has issued a gift card](bug-from-refuses-own-disk.md). It stays for other disks: it loses
nothing, and merging another chain's operations cannot be undone.
