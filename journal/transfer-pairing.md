# Pairing transfers

## Problem

A model that tested the back office sent 40 units and received 400. Both stores answered 201, and `/v1/discrepancies` stayed empty.

## Options

They were compared by argument; none was timed.

| Option | Verdict |
|---|---|
| The ledger keeps open transfers | Reports carry sums by item, not operations. It would add entries to the merge, and state that restores and salvages must repair. |
| Send each side to the sender's node, as for excess returns | Needs a second checkpoint, incarnations and a handshake. |
| Keep only unmatched differences in memory | A restart decodes the whole archive, and a matched transfer that is changed later no longer knows what was sent. |
| **One row in the statement index, paired at the read** | Chosen. That index already follows prunes, lost disks and forks, and off the merge path. |

The cost is that a full listing reads every retained transfer row. A request stops after 32 reads of 256 KiB from each shard, and returns its cursor.
A digest for each range of hashes would let it skip the matching ones, if a chain's volume needs that.

## Sums, not pairs of operations

Each store's side is its net outflow to the other under one reference, and the two must cancel. So the order of merges does not matter, and
split deliveries, voids and bookings in the opposite direction need no rule of their own.

My first plan kept the reference only in the request. But a void and the booking of a pending line keep only the operation, so
their rows would have needed a lookup of the original. `TransferLink` therefore repeats the reference.

## Prunes

A prune can delete one side and keep the other, and nothing records that. A transfer that starts within the transit limit of either store's
pruned time is left out. A slower one is listed, with `retained_since`, until the next prune reaches it.

## Field sets

`to_store` and `from_store` were the 64th and 65th member names, and a set of names was a `long`. Each `Schema` now numbers its own
fields, so the parser still keeps its sets in two local variables.
