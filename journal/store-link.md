# The store's end of the hub link

These choices were made by reasoning about the cases below and are pinned by `HubLinkTest`. The rejected ones were not
built.

## Finding a lost report

A report may be 100 bytes or, after a cut, 300 KB on a 3 Mbit/s link. A resend timer is either too slow for a borrow or
floods the slow link with copies. Waiting for each reply before the next report would add up to a round trip to a borrow,
which on a 600 ms link is most of its deadline.

Reports are therefore pipelined, and loss is read from the cursor: a reply whose cursor is short of its report's end
rewinds the stream. When no report can be sent, an empty partial report goes instead, and finds a loss just as well.

## A backlog goes before the new epoch

The lease is timed from the send, so a transfer of more than 3 s would end the epoch that it began. A partitioned store
therefore probes, stages its backlog in parts, and commits the new epoch only when little is left. A store that cannot
hear the hub never begins an epoch.

## The lease across an election

| A new leader | Fault |
|---|---|
| starts without a lease | Every election is a partition, a new epoch and a refused signup. |
| takes a fresh lease | A cut store says `connected` for up to 6 s, and for longer if elections repeat. |
| reads the lease from the Raft log | Two commits a second in an idle store, at three fsyncs each. |
| inherits what its predecessor last told it | Chosen: two small messages and their replies per report interval. |

## Borrows

A borrow asks for the sum of the waiting sales. A denial says what could be obtained, which refuses the larger sales and
sizes the next borrow. It refuses only sales that were waiting when the borrow left, because a later sale may follow a
delivery that the shard had not seen.

Sold-out markers are replicated state, not the leader's, so that a refusal in a flash sale takes one commit. A store
lifts a marker itself when it books stock; otherwise the sale right after a delivery would be refused.

## An old copy of a store

Comparing positions and epochs missed a copy that sold past the cursor during a cut: it reconnected, and its sales
below the cursor were skipped without a warning.

| The shard keeps | Verdict |
|---|---|
| A running hash of the log | Costs every sale, and a report of an older range would need the hash at its end. |
| A hash of the event at the cursor | Chosen: 5 bytes in a report and in a reply, and one read of the log per reconnection. An outcome holds the request's fingerprint and its time, so a copy's event differs even if a till repeats the request. |

The check precedes the report window. After it, a report that was already due could start at the cursor, and replace the
fingerprint before the store had committed that it is superseded.

The first fingerprint was a constant for events that are not outcomes, and a cursor beyond the log was remembered as
verified. Those events now hold the leader's time, which costs a sale nothing. Detection alone still lost the copy's sales
behind one log line:

| For the sales below the cursor | Verdict |
|---|---|
| Refuse to sell after `host trust` until a hub answers | Misses a restored disk image, which needs no trust, and stops a store that is moved during a cut. |
| Merge them automatically | The copy does not know where it forked, its positions and identities collide with the archive's, and both copies spent the same slices. |
| Record the range in the ledger, and list its operations at the store | Chosen. The range starts at the last position that the copy knew to be merged, so it may begin with operations that both copies have. |

Still found only by `escrow audit`: the lost store's history was archived beyond every shard's cursor, and the copy was made
in between. The copy's sales are then merged, but the archive has the lost store's at those positions.
