# When the merged log is destroyed

## Problem

Disaster seeds 7501560 and 7600375 at 3093602c ended with balances that differed from the history by 6 and by 2. Both had one cause.
A branch was archived but never reported. The store was rolled back, reported a second branch at the same positions, and lost that log.
The first branch's operations were then presumed [merged](merge-records.md), because they were older than the shard's last event.
In 7600375 the hubs did not even differ, so the state looked like any gap. Booking that gap made the audit pass.

## Why sums cannot be exact

Take a sale of the archived branch. In one run its till repeats it on the destroyed branch. In another, a different till sells the
same basket there. The reports, and so all surviving disks, are equal. The sale must be added in the second run, and not in the first.

## Options

They were compared by argument. Only the last was built.

| Option | Verdict |
|---|---|
| Reports carry each till's sequence ranges | It separates those two runs. But every report to every shard grows with the number of tills, each refusal is a hole that the shard keeps, and a till that reuses a sequence still defeats it. |
| Name every operation of a range that no log proves | Needs no new state, but names a whole generation after each lost store. |
| The shard keeps exponentially spaced cursor events | Needs no change at the store. It names about as many operations as the gap is long, even without any rollback. |
| **A leader's first reports carry the start of its term** | Chosen. Later reports are unchanged, and a shard keeps 16 terms of a store, of about 40 bytes each when serialized. |

A branch begins only with a term. An operation was rolled back if a leader that was elected after it had a shorter log, so the salvage
now adds it to the balances. That is wrong only if its till repeated it on the destroyed branch, so the operation is also named as
uncertain. An operation that the reporting leader recorded confirms the history before it, so a plain gap names nothing.

The list changes no exit code, because only the destroyed disk can empty it, and the audit would otherwise fail for ever.

A first version let the simulation's model tolerate a difference by the named operations. It was dropped: the product would then decide
which of its own errors pass. The model is unchanged, so a seed in which a till repeats such an operation on the destroyed branch still
fails. Its trace shows the list.

## A wrong guess

The first version took a log as destroyed unless its range's last position was proven. But a salvage skips an intact log's pages, so that
position usually has no proof. With a leader whose clock was days behind, seven operations then counted twice (seed 7720025 at 2e43e7b85).
Any proof within the range now shows that the log was read, and an operation that fits its own leader's term is never rolled back.
