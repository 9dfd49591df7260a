# Requests in doubt

## Problem

Three limits lost an acknowledged sale that a disk still held, and the audit passed in each: a truncated entry whose retry was
refused, a Raft log beside a damaged snapshot, and a running node's damaged log. They have one cause. A salvage moved only
*outcomes*, and these disks hold only the *request*.

Reading the code found two more. The replay continued past a damaged entry, so a sale after a lost delivery or grant replayed as
a refusal. And it truncated the event files first, which destroyed the outcome of the damaged entry itself.

## Deciding without the outcome

| Option | Verdict |
|---|---|
| Answer only once the commit is recorded on two disks | Exact for truncation, but every sale pays a second round. Not built. |
| Keep two snapshots | Doubles their space, and only moves the limit to the second fault. Not built. |
| List the requests, and leave them out | The earlier choice. It is wrong for every accepted sale, and most are accepted. |
| Count every such request | An ordinary election would book sales whose tills were told no. |
| **Count it unless its till has settled it** | Chosen. |

No disk distinguishes an acknowledged truncated entry from an unacknowledged one, but the till's behavior does. A till without an
answer repeats or voids the request, and a till with an acceptance never sends it again. So any outcome of a till's own retry ends
the doubt. A node's retry must then not record a refusal, which would look like the till's: it is *speculative*.

A node first kept a request in doubt if a *different*, later request had its identity. The history checker's conflicting bodies
then failed the audit after an ordinary election, and a salvage would have counted a request that got 422. Then any
outcome of the identity settled it, which silently lost an acknowledged sale whose till reused the sequence after a rollback. The
missing fact was whether the till got that 422, so the replicated state now keeps a hash of the last 16,384 conflicts, in at most
128 KiB. An event for each conflict would be exact, but a defective till could then grow the log without a limit. Not built. Only
listing such requests was rejected, because the audit would pass without an acknowledged sale. An ordinary election now fails the
audit only while a till has both reused an identity and left the first request unanswered.

Fault seed 7400032 kept a damaged log without a disaster. The guess was that outcomes had expired before the comparison. A trace
showed a conflict whose leader's clock was a day behind, so that it seemed to precede the outcome. The recorded conflicts need no
clock. Expiry can have that effect too, but only the hubs could then compare the log, and it remains a limit.

The cost is a wrongly counted request in two cases, each printed by identity. A till abandons an unanswered request, against the
guide, and the store would refuse it. Or the last disk's snapshot is damaged, and a refusal had not reached its event file. Events
were buffered up to 64 KiB without a time limit, so each node now writes them every second. A power loss can still drop what Linux
had not written back.

## A damaged log

The first design compared the requests in `raft-log-corrupt/` with the group's outcomes. That fails for a node that was away for
longer than the retention, and the node's restart had already truncated its own events. Preserving the whole directory, as for a
fork, keeps exact outcomes and needs no second path. It costs a full refill, and a scan of the event files. The node compares
without a replay, which would need a second state in its heap.

## An incomplete download

One disaster seed of 400 lost three operations that only `snapshot-download/` held: a promoted node was rolled back while its
peers fetched its snapshot. Nothing read that directory. Its event files are now preserved like a damaged log.

## The audit and a stopped store

Failing would break the released contract, under which a stopped store exits 0. A stopped store also only delays its sales, as a
cut-off one does. So the exit status stays, the last line says `NOT VERIFIED`, and `--strict` fails.

## Voids that overtook their sales

A count of such voids in each block header would not cover blocks of version 1. Decompressing only the column of flags does, and
skips each block without one, so the window grew from one day to eight. Its cost was not measured.

## Shards

Their 200 ms window needed no change. `ShardForkTest` loses the merge of a sale inside and outside it, and the store reports the
sale again without an operator.

## A retry of an operation that a shard has merged

If the node's retry was accepted before the store reached that shard again, the audit failed, but the salvage then added the
operation a second time: a stock of 9,140 for an expected 9,070. The retry's time placed it after the shard's last event.

| Option | Verdict |
|---|---|
| Retry only while connected | A leader's crash during a cut could then fail the audit. Not built. |
| Record the retry at the original time | At the original position it would have the original stamp, which hides the fork and any different event before it. Not built. |
| **Store the original time beside the retry's** | Chosen. The salvage estimates from it, as for a request in doubt. |
