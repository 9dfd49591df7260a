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
then failed the audit after an ordinary election, and a salvage would have counted a request that got 422. For the node, any
outcome of the identity now settles it. A salvage still counts both, because tills may reuse sequences after a store's loss.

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

## Not closed

If a shard merged the truncated operation, and the node's retry is accepted before the store reaches that shard again, the
balances have it twice. That is the [gap](../docs/recovery.md#gaps)'s rule for any retry. Retrying only while connected would
narrow it, but a leader's crash during a cut could then fail the audit. This is by reading; no seed has shown it.
