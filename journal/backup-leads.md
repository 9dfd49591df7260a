# Leads and caveats of the backup, and their verdicts

Testers and a reviewer, all models, listed these without a script. "Not tried" means neither reproduced nor refuted.

| Lead | Verdict |
|---|---|
| A store that never connects defers compensations | [Fixed](bug-absent-store-holds-back-restore.md) |
| A restore reads serially; a slow repository starves charges | Fixed [earlier](bug-restore-reads-serially.md), [both](bug-slow-repository-starves-outputs.md) |
| `verify` passes during a first upload | Fixed [earlier](bug-restore-accepts-incomplete-repository.md) |
| `verify` never ends once the blocks take over 4.5 hours | Fixed: it reads the packs first. `HistoryBackupTest.verificationReadsEachBlockOnceAlthoughThePacksAreCompactedMeanwhile` |
| Deleting expired segments delays the snapshots | Confirmed by reading, and fixed without a test: they run independently. The deletions are still serial, and list all keys. |
| `Outbox.queueNewActions`; `Retry-After` after a snapshot | [Fixed](bug-outbox-forgets-retry-after.md) |
| After a restore, an account's `held` stays above its balance | Reproduced in the simulation only while the home store is absent: `held` has its slice from the end of the log, such as 1,000 at a balance of 100. Its reset corrects that in all ten cases tried, so it is no bug. |
| Seed 91000300 | Fixed [earlier](bug-second-restore-lowers-incarnation.md) |
| An old repository that is too old to compare gets no mark | Not tried. `LogTerminator` cannot mark a log that it cannot prove to be its own. |
| Hubs with full disks stay ready; a long outage; RocksDB's start; a supplier's dead addresses; 401 during a token's rotation | Not tried |

## Cases that a review called unsafe defaults

| Case | Verdict |
|---|---|
| Reverted hubs repeat a charge; a change of the repository in an outage | [Fixed for charges](bug-reverted-hubs-repeat-charge.md), but for a window of seconds. Hub writes are not held: that would stop them after every restart in a storm. |
| Refuse `retry` while the attempt's node is unreachable | Rejected. The runbook says to stop that node first, and a stopped node is unreachable too. |
| 428 for an unblock or a discard without `If-Match` | Rejected. It breaks every client that omits the header, which the manual allows, and a client that sends it is already safe. |
| Refuse a supplier that cannot deduplicate without a repository | Rejected. `backup disable` is the way out of a long outage, and 0 hours is the default of `init`. |
| A local cluster assumes that its supplier deduplicates | Unchanged. Its supplier is `escrow supplier`, which does, and 0 would put its charges in doubt after a crash. |
| `host migrate` refuses while a store is cut off | Rejected. Some of 1,800 stores always are, so every operator would force it. The fix that reads the archives was not attempted. |
| The audit fails after a lossy restore until each retired store is waived | Not attempted. `audit --dir` already fails unless the deployment directory is lost too. |
| Derive a code from `client_secret` without the seed | Rejected. It changes every such code at the upgrade, and a revocation would no longer protect a weak secret. [The 1%](bug-upgrade-changes-derived-codes.md) is fixed. |
| A consumer of 0.3.0 that only skips ids | Not attempted again: [no id is independent of the merge order](undecidable-cases.md#a-consumer-that-only-skips-ids). |
| One store can reset all, or stop all external actions without a repository | Not attempted. The shard would have to sign each position and directive that a report may cite. |
