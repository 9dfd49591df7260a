# Disasters in the simulation

## Problem

Restores, rollbacks and the runbooks lost or repeated operations, and no randomized test covered them. The model of the
ordinary runs cannot: it assumes that positions never repeat and that outcomes never change.

## What must survive

| Option | Result |
|---|---|
| Every acknowledged operation | Wrong as soon as a disaster destroys the last copy. |
| Replay each surviving disk with the salvage's reader | Not built: a bug in that reader would excuse its own losses. |
| Search the event logs' bytes for a unique reference | Independent, but too lenient: it missed sales that were still in the write buffer, which the salvage did recover. |
| Search the Raft logs too | 6 false alarms in 800 seeds: a repeated request that got 410 is in the Raft log as well. |
| The same, but a Raft entry counts only for a request that was never repeated | Chosen. |

A refusal's event has the reference too, so no log proves anything about a request that one branch refused.

The balances are compared with the history *before* a gap is booked, because booking absorbs any difference. The operator
runs the production `Salvage` class, whose only access to the world is `NodeAccess`.

## What it found

About 6,800 seeds ran, on successive commits. Nearly every bug needed two disasters, or a till's retry on another branch.

| Bug | Seeds | Fix |
|---|---|---|
| A charge's idempotency key included its position. Two branches had it at two positions, and after a restore of the hubs it was sent under a second key. | 4 | The key derives from the request alone. Charges replayed onto a version 1 backup are `in_doubt`, since their earlier key is unknown. |
| A restarted store kept a sale but not its void from the other branch, and undid it again. | 5 | Such a void is refused as `original_expired`. |
| A rolled-back store booked a pending delivery again. | 2 | The seed's lines replace the store's. |
| A delivery counted twice, because one branch knew its item and the other did not. | 1 | They compare as one request. |
| Sales were in the history but not in the balance: an old copy had reported only releases at their positions, so they were taken as merged. | 1 | A log with operations that the archive lacks at those positions does not continue the history. |
| The audit failed for ever: a shard and the archive had different branches, both logs were lost, and that was no gap. | 1 | It is a gap. |
| A charge on a disk that was found after the resync was paid again. | 1 | A salvaged charge from before a restore counts as possibly sent. |
| A fork overwrote a sale that was acknowledged less than 200 ms before the intact peer crashed, and the audit passed. | 3 | [The commit is recorded at once, and truncated requests are retried](truncated-entries.md). |
| With a ledger newer than the archive, the salvage skipped 254 operations as settled. | 1 | It skips only to an operation that the archive has. |
| In the same state, sales that an earlier rebuild had merged from the archive counted twice. | 1 | The correction covers them too. |

## Wrong guesses

- **That a second's downtime outlasts the old nodes' messages.** A held message takes up to 12 s. It reached a restored node,
  showed it that it was a copy, and kept the group down in 15 of 1,000 seeds. No TCP connection survives the replacement of a
  machine, so a disaster now drops those messages.
- **That one identity is always one operation.** Two branches draw two codes for one gift card (2 of 800 seeds). The customer
  may hold either, so both stay valid, and the model accepts exactly that case.
- **That a seed survives a rebase.** None did. Keep the classes that failed.

## A skipped operation, and a lost archive

**Seed 30387 at 9cbb6b8** ended with a balance 9 below its history. It had two causes.

- The archive ended at position 246, which was no operation on its branch. The other branch had a delivery of 9 there. That
  store compared only the last archived *operation*, and uploaded from 247. It now also requires that its log has no
  operation in the history's empty end.
- The log then had the last archived operation, so the salvage assumed that the rebuild had merged the whole log, and
  subtracted the delivery before adding it. That holds only if the archive has since lost that operation. With this
  condition alone, the seed passes on its commit.

**An archive older than the ledger** counted operations twice in four ways. Reading found the first two, and seed 40325 the
others, by promoting a hub node whose archive had not refilled yet.

| Operations | Fix |
|---|---|
| Appended by an earlier salvage | The merge records their fingerprints in the ledger, and skips those that it has. |
| Merged from the archive for a retired store | A repeated rebuild overwrote the record of how far it had merged. It now adds one if the archive has shrunk. |
| Before a corrected gap | One watermark served the gap and the lost history. Each now has its own. |
| In a log that ends before the rebuild's events | The recorded time decides. |

Positions cannot replace the fingerprints: a salvaged operation's position depends on the order of the logs. Recording them with
each page would be wrong too, because a page's command commits before its append, which may never happen. They cost 8 bytes each
at every shard, so a shard keeps 250,000.

The watermarks and that bound have since been replaced by [merge records](merge-records.md).

## The last failing seeds

| Defect | Seeds | Fix |
|---|---|---|
| Two hubs archived different branches at the same positions, or one joined two and listed an operation twice. | 30019 at 9cbb6b8; 41163, 42392 | [The salvage repairs the archives](archive-forks.md). |
| A balance was 3 below its history. A shard lost two disks twice within 3 s, so the second promoted disk had no archive. | 1555058 at 4aae7c7 | Already fixed, by the last row of the table above. |

The killed resync in seed 1555058 looked like the cause, and was irrelevant. The store had been rolled back to position 4 of a generation
that the shard had merged through 14. Its log therefore had neither of that rebuild's two events, and its three sales were appended without
being subtracted. One of them had the 3 units. `saleOfAShorterLogCountsOnceAfterTheArchiveLosesIt` covers it.

## A gift card without its decision

Seeds 7600304 and 7600618 at 3093602c lost an acknowledged gift-card issue. The store was rolled back to a backup that had the request
as a pending intent, without the shard's decision, and the restart dropped its pending intents.

The first guess was an error of the model, since that disk holds no acceptance. But the salvage had relied on the ledger to have every
accepted card, which a restore of the hubs breaks: the customer's card was then invalid, although a disk had its key and amount. The
pending intents of an old copy or a stopped log are now [in doubt](requests-in-doubt.md), and the model is unchanged. Those of a running log
that has not diverged are still dropped, because no till has an answer and a retry is decided anew.

## Open defects

At 6f892318a, 2 of 1,686 new seeds fail. The third row is the only failure in 831 seeds of the same changes before their last rebase.

| Seed | Defect |
|---|---|
| 7741523 | The merged log was destroyed, and the old copy's clock was set back. `PageEvidence.isEarlierBranch` then assumes nothing merged, so 13 unarchived operations from before the fork counted twice. All were named as [uncertain](uncertain-operations.md). An untried fix is to assume those merged that `ReportedTerms.isConfirmed` accepts. |
| 7741601 | A store lost two disks, and its promoted node lost power during a write within a second. The store did not regain its quorum, which was reported as a finding. Both refilling peers had an entry that the source had lost, so they denied it their votes, and could not campaign. Fixed since: such a peer opens its gate. |
| 7730269 | The archive lost the last copy of a gift-card issue's acceptance, after its log had been salvaged and deleted. The store's Raft logs still had the request, without its decision. The model takes that entry for an acceptance, and the salvage did not read it. [Fixed since](bug-k2-issue-only-in-raft-logs.md). |
