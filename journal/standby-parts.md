# Stock records and standby parts in the ledger

## What is stored

| Option | Verdict |
|---|---|
| The slice and its exclusive part, as in the protocol's model | Every event and report of version 1 would need a translation, since each of them changes both. |
| **The slice and its standby part** | Data of version 1 is data of version 2 with a standby part of 0. A sale inside the exclusive part adds no byte to a report. |

The shard's standby part can be negative: it deducts a promotion when it sends it, and the store may have lost those units to a count
meanwhile. The store then reports the shortfall.

A report carries a count as the record at the end of its range, and not as a difference. The shard's record may differ from the store's by an
import that is still in flight, and a difference would then apply twice.

## Replaying version 1

A shard's directives depend on its allocation policy, and its compensations on the directives. A log of the first release that is replayed
with the new policy therefore yields slices that no store holds.

| Option | Verdict |
|---|---|
| Require a snapshot before the upgrade | The first release cannot be asked for one, and old and new nodes share a group for a while. Not built. |
| Replay with the new policy, and then restart every session | Compensations could change their ids or vanish. Not built. |
| **A command keeps the effect of its version** | Nearly free: the old policy is still the one for flash sales, and version 1 simply rations every item. |

`LedgerFormatTest` replays random schedules that the first release recorded, and compares every reply. It found one difference at once:
a recall chose among the holders from before the same command's grants. After that fix, all 300 recorded schedules matched; 20 are committed.

## What the random schedules and the simulation found

- Own goods were granted up to the limit, and trimmed to twice the balance, for ever. Grants now use the same bound as the trim.
- A promotion between two parts of one backlog could promote units that the later part had spent.
- An account kept standby points after its balance had reached 0, when the ledger's check of the key that should have
  trimmed them also denied a borrow.

## Found stock

Nearly all of a located item's balance is exclusive at some store, so the pool could rarely cancel a find at its merge. The cancellation
therefore waits for recalls like a removal, and then takes what the pool and the limit allow.
