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

## Two costs of uploading only what the home shard has merged

Both are open, and both are worse than under 0.3.0.

- **Unreported operations.** If a store's uploads reach a hub but its home shard merges nothing, 0.3.0 archived the operations, and they survived the loss of the store's
  three disks. They are now lost, as after a cut (`ArchiveForkTest.unreportedSaleSurvivesTheLossOfAllDisks`, expected to fail). Uploading them to the archive
  would bring back its forks. A hub could keep them apart, as a log for a later salvage. That was not built.
- **Forks by a store of 0.3.0.** Such a store still uploads without that check. 0.3.0 merged forked archives, and this release only detects them. The runbook's remedy
  loses nothing that a store's disk still has (`ArchiveForkTest.archivesFromUnrelatedCopiesAreRefilledFromOneHub`), but it loses an operation that only a discarded archive had.
