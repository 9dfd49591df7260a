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

The limit is for each store, so many faulty stores together can still exceed a heap.
