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

A prune can delete one side and keep the other. The first version recorded nothing, and left out a transfer that started within 72 hours of either
store's pruned time. That listed a matched transfer of 10 days as `transfer_not_sent 0/40`, and hid real mismatches of those 72 hours.

| Option | Verdict |
|---|---|
| A prune stops before an open transfer | A prune deletes a prefix, so each store would wait for its partners, and they for theirs. |
| The pruned block keeps a hash of each transfer | It can only hide the transfer, also a later mismatch under a reused reference. |
| It keeps the last N bookings | The wrong answer returns beyond N. |
| **It keeps each booking's reference and quantities** | Chosen. The sums are the same before and after a prune. |

By the encoding, a booking costs about 15 bytes, its reference, and 4 bytes a line, for ever: 0.5 MB a year for a store with 20 transfers of 10 lines a
day. A full listing reads those rows too.

## Field sets

`to_store` and `from_store` were the 64th and 65th member names, and a set of names was a `long`. Each `Schema` now numbers its own
fields, so the parser still keeps its sets in two local variables.
