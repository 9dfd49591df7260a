# What a shard has merged of an ended generation

## Problem

A shard has sums, not operations. The first salvage corrected them page by page, and remembered one watermark for each kind of
correction. That is exact only while the history never changes. A restore of the home shard, or the repair of a
[fork](archive-forks.md), changes it, and each new case had needed another watermark. Two cases still gave wrong balances, and
booking the gap then made the audit pass.

## Options

They were compared by argument. Only the last was built.

| Option | Verdict |
|---|---|
| Set the balances to the history's sums | Simplest, and right whenever nothing is lost. But the audit's difference is chain-wide, so one store's real gap would be undone too, and a lost archive would unsell a year. It also cannot correct a store's stock records. |
| The ledger keeps a fingerprint of every operation that a rebuild merges | A resync after one day at a third of the peak rate would put about 13 GB through each shard's log. |
| Reports carry the store's leadership ranges | Exact even when the merged branch is destroyed. It changes the event log and every report, and the data of release 0.1.0 would still need the estimate. |
| **Ranges, plus exceptions by fingerprint** | Chosen. |

A shard is presumed to have merged the history's operations within its ranges. Pages change no balance: they append *merge records*,
each a proof or an assumption that the shard has something else at some positions. A rebuild replays the records, counts each
operation of the history, and adds or removes it until the count is 1. A proof replaces an assumption, so the order of the disks
does not matter. A digest tells the rebuild that the history has changed, and it then reads all of it, as it does after a new exception. The resync of an
intact store has neither, and reads only the unmerged end.

The records are in the shard's record file, so they need no bound. Salvaged operations now take the second half of their generation,
which lets a restored shard tell them from a store's own.

## Identities that outlast their operations

If the archive loses the end of a generation, an earlier branch's sales at those positions look merged: their times fit. And a
pruned block kept only each till's highest sequence, so every lower one had to be left out. Both need the set of identities that the
history had. Fingerprints would cost 8 of an operation's 26 bytes. Ranges of sequences cost 2 to 3 bytes for each hole, and a lost branch is
exactly a hole. A till that numbers its requests by the clock makes every sequence a hole, so a set keeps 65,536 and fills the oldest.

## Still an estimate

If the log that a shard merged is destroyed, some operations stay [uncertain](uncertain-operations.md).

## What the simulation found

The disaster runs gained forked archives, shards from different backups, and promoted disks without an archive.

| Bug | Fix |
|---|---|
| After the archive was lost, a restarted store stayed in recovery, and `store salvage` found nothing. | It is a finding. |
| A charge ran 0 times. The shard had merged a branch that had only queued it, so the rebuild took it as merged. | The rebuild sends every charge that it reads at a store's own position, and the shard drops those that it knows. |
| The repair of a fork moved a range's last operation. That looked like a lost archive, so an earlier branch's two sales were assumed merged, and their retries were subtracted. | Only a changed digest means a loss. |
| An old copy had a retry of a sale whose own log and archive were lost. It was recorded after the range had ended, so it counted again. | The range's identities also show what is merged, if none of their holes was filled. |
| A store's clock was set back by 9 hours before a rollback. Its whole earlier history was then "recorded after" the shard's last event, and counted twice. | A later branch is a suffix, so only the operations after the last one with a fitting time can belong to it. |
| A repeated salvage repaired a fork before it read the store's log, and assumed the wrong branch. The log then equalled the history, so the page with the proof was skipped. | No page of a range with assumptions is skipped. |
| The merged branch's log was destroyed, and all hubs had a later branch after the conflicting positions. No page covered that part, so it stayed out of the balances. | After an assumption, operations that were recorded after the range's end count as unmerged. |
| Two rollbacks left three branches in one block, and no hub had exactly the merged one. | The estimate takes operations, not a hub: one is rolled back if another branch has a later one at the same or a lower position. |
| A shard had merged a lost sale where the history had only refusals. That was no gap, so the audit failed for ever. | A log that continues the history with another event at the range's end makes it one. |
