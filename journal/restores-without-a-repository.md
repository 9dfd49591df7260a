# Restores without a repository

## Problem

The redesign deleted three protections of 0.3.0 because the repository replaces them. A chain without one was then worse off than before:
seven known issues began with "without a repository", and three of them were regressions.

## Can the class be removed?

| Option | Verdict |
|---|---|
| Remove `--no-backup` and `backup disable` | No. `disable` is the only way to accept hub writes while the repository is down for long, and a copy of 0.3.0 must stay restorable. |
| `host migrate` configures a repository | No. A hub host cannot compute the chain id that labels one, because it must not have the gift-card secret. Only the operator's machine can, and `backup enable` is the next step of that runbook. |
| **Every default has a repository, and a chain without one is no worse off than under 0.3.0** | Chosen. `init` refuses to choose none, and `cluster up` and a single host get a directory. |

## Each case

| Case | Result | Test |
|---|---|---|
| A forked shard loses an adjustment | The audit lists the lost requests from `preserved/` again. With a repository the fence finds the loss, so the check is skipped: it would list requests that nobody was answered. | `ShardForkTest.theAuditNamesOnlyTheLostAdjustmentUntilItsBranchIsDeleted` |
| Copies from both sides of a prune | The deletion delay is back, for a shard without a repository. The migration had also dropped 0.3.0's pending deletions, so it freed their files at once. | `RestoreFromCopyTest.prunedSaleReachesAShardWhoseCopyPrecedesItsMerge` |
| A log names an item that no node knows | The salvage sends the log's catalog beyond the shard's, as a reset does. Mapping the keys by sku was rejected: a key is part of a request's hash and feed id, and the archive can name the lost index. | `RestoreFromCopyTest.logWithAnItemThatNoNodeKnowsIsSalvaged`, disaster seed 600264 |
| A retired store's salvage is lost | The deployment directory records the shards' cursor after that salvage, and `audit --dir` fails while a shard is behind it. 0.3.0 recorded each identity, and needed an option to accept their loss; repeating the salvage now replaces the record. | `regressions/old_copy_forgets_retired_salvage.py` |
| A charge is paid twice | [Undecidable](undecidable-cases.md), as under 0.3.0 | Two expected failures |

`RestoreFromCopyTest.auditReportsTheLostSalvageOfARetiredStore` was deleted. It required the hubs alone to name the loss, but a chain that never salvaged
that disk has the same hubs, and its audit must pass. The scenario above asserts the same outcome of `audit --dir`.

## An archive that names a lost item

Shards can be restored from copies of different ages, so an archive can name an item that its shard lacks. The first merge then failed with 409 "invalid key",
after the fence (`LostItemSalvageTest`, three tests, all failing before). The logs' catalogs are now sent before the check, and the check fails with `lost_items` if one is still missing.

- **Wrong guess:** that the operator could create the item. A lossy restore refuses new items until every store has reset, and this store needs the salvage to do so. Hence `--lost-items`.
- **Rejected:** placeholder items. They would take the indexes from a cut-off store that knows the real skus.

## Two costs of uploading only what the home shard has merged

Both were worse than under 0.3.0: operations that reached a hub while the home shard was silent died with the store's disks, and forked archives, which a store of 0.3.0
can still cause, had only a remedy that lost a branch. One mechanism covers both: the hubs keep such operations as pages outside the archive, and a salvage reads them as a found log.

| Question | Choice |
|---|---|
| Upload unmerged operations to the archive, as 0.3.0 did | No: its forks would return. |
| A block, or a salvage page | A page, with every event's stamp. Another shard may have merged those events, and only a stamp proves that for a sealed gap. |
| When a store sends | After a hub has answered a probe, and the home shard has then been silent for 3 s. So a cut encodes nothing, and a heal normally sends nothing twice. The cost is a window of about 4 s at the start of an outage, where 0.3.0 had 1 s. |
| When a hub deletes | By the salvage's own comparison of identities. A digest would keep a page whose operations a salvage has appended at other positions. |
| Truncate a forked archive in a running node | Not built: the backup, the feed and the index of reversals all assume that an archive only grows. The operator refills it, and no fork is reported before all hubs have retained its branches. |

- **Wrong guess:** that an audit compares the archives at every hub. It does so at one, so the first version retained only that hub's branch.
- **Not examined:** a repository that has backed up the discarded branch of a forked archive.
- **Withdrawn:** the pages from forked archives. The comparison cannot tell a fork from an altered archive, so an audit retained an altered sale for the next
  salvage, and kept failing after the refill (`ArchiveTest.auditFindsAnAlteredSaleAndPassesOnceTheArchiveIsRefilled`). [Repairing forked archives](archive-forks.md#a-fork-during-the-upgrade) has the fix.
