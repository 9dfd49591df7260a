# Bounding what one store costs a shard

Staged reports, parked accounts, signups, gift cards and supplier charges had no limit, and all are replicated state: one
faulty store could exhaust the heap of all three replicas, again at every restart. The options were judged by argument.

| Option | Verdict |
|---|---|
| Drop parked points beyond a limit | Loses points. |
| Merge a staged prefix early | Bounds only the staged reports, and splits the claims of one recovery. |
| A rate limit | Needs no operator, but is no bound. |
| A count for each kind | Five limits to explain and to raise. |
| **One estimate in bytes for each store, and refusal of the whole report** | Chosen. The cursor does not move, so nothing is lost. |

Counting a report's unknown keys would double the lookups of a merge. Below a quarter of the limit every key is assumed to be
unknown instead, so an ordinary report costs a few multiplications. A report that adds nothing is always accepted.

## The shard as a whole

1,800 limits of 256 MiB bound no heap, so the shard has a limit too. These options were also judged by argument.

| Option | Verdict |
|---|---|
| Add up the stores' estimates | They count every staged key as unknown, at 128 bytes for its 6, so an ordinary storm would be refused. |
| Refuse by the JVM's free heap | Replicas would decide differently. |
| One threshold for all stores | Sixteen faulty stores would cut off every store that signs up a member. |
| **A running total of real sizes, whose last quarter only small stores may use** | Chosen. Unknown keys are checked at the merge, and looked up only near the limit. A merge that frees as much as it adds is always accepted. |

Unacknowledged directives still count only against their store's limit.
