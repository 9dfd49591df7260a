# One salvage mechanism

Rebuild, resync, `host trust` and a shell loop each handled one disaster. Reproductions on real processes showed that their
combinations lost sales (20 of 20 after a hub restore that followed a rebuild; 10 in the resync of an old copy), merged one
twice, and passed the audit. The common cause: all of them matched operations by position, which means nothing after a fork.

| Option | Verdict |
|---|---|
| Send the operations again through the till API | The earlier runbook. The store may refuse them, gift-card codes are masked, and a new till name defeats deduplication. |
| The restarted store logs them as overdrafts | Tills need not pause. But only the hubs know which identities they have, a retired store has no nodes, and a till token could then overdraw. Not built. |
| Reports carry identities, and the ledger deduplicates | Exact in gaps too, but every report to every shard pays for a rare event. Not built. |
| **A hub appends the missing operations to the history, and the rebuild merges them** | Chosen. The history already has every identity, and the rebuild already merged history that no report covered. |

The history has no consensus, so it needs a single writer. The first merge closes it to the store, one hub node appends,
and all three hubs must confirm that no upload is in flight. Salvaged operations always get new positions. Keeping a
position where it was free would have made the ledger's correction depend on how far an interrupted run had got.

## The gap is the hard part

A shard can have merged operations that were never archived, and it has only their sums. A salvage therefore first takes
those out, and then treats them like the rest. The fingerprint at the shard's cursor identifies a log of the same branch.
For another branch, the shared prefix is decided by recorded time. A list of leadership ranges in each report, like
PostgreSQL's timelines, would need no clock. It was not built, because time decides only when the fork lies inside the gap.
[Merge records](merge-records.md) have since replaced the subtraction.

## Wrong guesses

The simulation's disaster runs found the last four.

- **The shards' cursors detect an old copy.** The archive can be ahead of all of them, and a copy can lack only a directive.
  A new leader now checks the history's end before it uploads, and replies carry the last acknowledged directive. Sent on the
  announcement timer, that check cost a round trip, and failed the slow-link test (342,897 against a limit of 345,000). It now
  leaves at the election.
- **A count applies at its position.** After a rebuild the operator counts the shelf. The sales of a disk that is found
  later were then deducted a second time. Counts and salvaged operations are now ordered by time.
- **A restarted store can keep all its outcomes.** That made retries and voids work after a resync, but it also voided a
  sale again whose void only the lost branch had.
- **A log that has the last archived operation continues the history.** The history may go on with releases of another
  branch. The log's sales at those positions were taken as merged, and never counted.
- **Equal identities mean equal requests.** A delivery's line is pending on a branch that lacked its item, so it counted twice.
- **A shard behind the archive has no gap.** It may have merged another branch, and the audit then failed for ever.

The history checker then found three more. A retired store stayed in the feed's `lagging_stores`, because no node uploads
the empty range before its seed. Its pending delivery lines were never booked, so the hubs now do that. And feed ids were
positions, so a consumer got 1,421 operations twice after a hub restore; they now derive from the request.

## What a salvage cannot examine

A model's review found that the command called three kinds of store healthy: one of which no node answers, one with a damaged log
on a running node, and one of which two hubs have different branches. It now names them and exits 1. The first two are no
findings of the audit: its released contract is to pass and name a stopped store, and to pass once a damaged node has
refilled. The hubs are compared by their last operations only. A digest of each history would be exact, but would decode
it all; the audit's sums already fail in that case.

A rebuilt store forgot a void that had overtaken its sale. Raising the till's expiry to the voided sequence needs no new
field, but one mistyped sequence would then disable that till's name. The seed lists the identities instead. Block headers
do not count such voids, so the hub decodes the last day of history for each restart. That cost is not measured.

## Damaged disks

One unreadable sector or a damaged snapshot made `--from` reject the whole disk. Unreadable pages now become zeros, and each event
has its own checksum and position, so the intact ones form a log without the snapshot. They are copied before the replay is tried,
because a restore truncates the files to the snapshot before it finds the damage. Taking the Raft log's remaining requests as
accepted was rejected: some of them were refused. [Requests in doubt](requests-in-doubt.md) reverses that, and revises the previous section.

## Measured

One run on a busy 32-core machine, with one store and two shards: an old copy with 100,000 ten-line sales took 8.5 s to
salvage, and the whole command 15.6 s. A diverged store sends its whole retained log through the operator's machine; an
intact one sends one page. The command has not run with 1,800 stores.

## The order of the logs

The current log came first. After a restore of the hubs, its voids then preceded their sales on a found disk, so an
`escrow:salvage` void undid each, and the history checker's consumer saw the sale undone under two ids. It now comes last.
Two found disks in the wrong order could still do that. Sorting the disks by time would not help one that is found later. So a
void that found no sale now never gains one, and the feed id of a void that undoes a sale derives from that sale. If both branches
have a void, an entry without effect can still appear under a second id. It cannot share the id of the undoing, which a consumer
would then skip.
