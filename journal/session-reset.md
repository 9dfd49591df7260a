# The store's side of a restore

A shard that was restored had to infer from each store's watermark whether it had lost anything. An operator then ran
`store resync`, which stopped the tills for 2 s and threw the slices away. Now a restore is recorded as an incarnation, and each
store sends its slices. This file has the decisions of the store and the session protocol.

## What the reset carries

| Option | Verdict |
|---|---|
| Drop the slices, as a resync did | Tills stop until the new grants arrive. |
| Send the current slices, and skip the backlog's slice effects at the shard | A second kind of merge, and the slices change during the transfer. |
| **Send the slices less the effects of the events after the merged position** | Constant while the session is partitioned, so any leader builds equal fragments, and the backlog is an ordinary one. |

The reset is a `Report` with an empty range, so the gateway, the queue and the merge command needed no new path. Two rules of the
queue had to exempt it: a later probe supersedes an empty report, and an empty report may be deferred. A third showed
only in the simulation: the reset of a store without slices was a bulk command of cost 0, which made the admission window's limit NaN and
blocked every later backlog. A fragment now costs the shard's item count, which it visits.

A standby part can be negative in a reset: the store promoted units of a delivery that the shard has not merged again.
`SessionResetTest` has the case (34 and -46).

For a restore without a repository, the reset has whole accepted intents, not their positions. The shard creates them at once, and
later refuses the backlog's copies as expired, which the store ignores. Positions would have needed a set in the shard's state.

## Incarnations are times, not counters

One tar that is restored twice would get incarnation 1 twice, and the stores would not reset the second time. So the number is
`max(previous + 1, wall time)`. `LossyRestoreTest.oneCopyIsRestoredTwice` covers it. A restore of an old tar on hubs whose clocks
are behind the previous restore's gets a lower number. The stores then ignore it, and log that; restoring again with correct clocks repairs it.

## One guard stayed

The watermark is gone, but old disks can still come back without `host trust` and without a repository to fence them. The store
would rewind, send its events again, and keep slices that the shard has granted to others. So it ignores an *answer* whose merged
position is below what it knew when it sent that report. This is a proof, not an estimate, and it starts no repair. Comparing with
the highest position seen would be wrong: a follower's copy of a directive overtakes a deferred answer in normal operation.

## Allowances

The table's pages are labelled with Raft indexes, which a restored shard uses again.

| Option | Verdict |
|---|---|
| Clear the table when the store adopts the incarnation | A follower, or another shard's mirror, serves the lost pages again. A resync needed an endpoint and a read barrier for that. |
| Put the incarnation in the index's high bits | A wall time does not fit. |
| **Label each request and response, and keep the incarnation beside the files** | A higher one replaces the table, wherever it comes from. The endpoint is deleted. |

The store forgets its own spending 30 s after the table reflects it, so a restored ledger can lack spending that the store no
longer knows. Rebuilding that from the log would have been a third scan. Instead the store has no allowance from the adoption until the
shard has merged that position. This refuses roaming redemptions for a few seconds after a restore, or through a cut that begins then.

## Backed-up positions need no ledger state

A reply already has the merged position and a Raft index that includes it. With the shard's backed-up index beside them, the store keeps
one such pair until the backup passes it.

## Uploads follow the merge

An upload ends at the home shard's verified cursor. Wrong guess: that this changes only the latency. A retired store reported its later
refusals only once they were archived, which is now a cycle. It reports nothing after its retirement, and its recovery ends there. Fault seed 5 found a second place:
the store staged its backlog up to the end of its log, and so never reconnected.

The uploader no longer waits up to a lease for every shard's cursor, since the home shard alone decides the branch. It still compares the
archive's end with its log: a tar can hold an archive that is ahead of its ledger.

## A retried gift-card issue

A store derives a card's code from a seed, which a rebuild or a revocation replaces. A restart point now lists each till's last accepted
issue with its key, and a retry that derives another key gets 410. An issue needs all sessions live, so an old copy is superseded before it can
issue. `RetriedIssueTest` has three cases.

One case is undecidable. Hubs without a repository and the store are rolled back together, to before a new seed was drawn. In one history the lost
branch drew a seed and issued the card; in the other it never received the request. All remaining disks are equal, and the retry must succeed in the second.
The salvage of the lost disk names both cards.

## Checks

Six rules were removed in one run: the subtraction of later events, the missing allowance, the backed-up limit of retention, the verified
limit of uploads with the confirmation's wait, the rollback guard, and the replacement of allowance pages. The tests of each failed.
