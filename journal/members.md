# Gift cards away from their issuer, and blocks

[Members](../docs/members.md) describes the behaviour. The alternatives below were compared on paper, and only the chosen ones were built.

## A card whose issuing store is cut off

The issuing store held a card's whole value as exclusive, for ever. A payment elsewhere needed a recall, so it got 409 `held_elsewhere` while that
store was cut off, even weeks after the issue.

| Design | Cost |
|---|---|
| Issue into the pool | A card that is issued in a cut cannot be spent or corrected at its store |
| A hub recalls the slice after a timeout | A timer for each card in replicated state |
| A standby slice at the issuer | Two stores can spend the same value |
| **The store releases an idle slice** | A cut-off store cannot spend a card that it issued earlier |

`GiftCardReleaser` releases a slice after 15 to 30 s without use. Its timers are not replicated, and the release is an existing event.

That event exposed a bug in the compactor: it merged history across the checkpoint, and so kept operations that could have been pruned.

## Blocks

| Design | Cost |
|---|---|
| Every store holds the list of blocks | State that grows with stores times blocks |
| A block is a hub write | A cut-off desk cannot block, and a restore needs a second mechanism |
| **A block is a permanent store operation, sent only to stores that held, spent or borrow the key** | No unblock |

A permanent block needs no order among blocks, so merges commute and a reset can simply return it. To replace a card, transfer its value to a new one.

The first version told only the stores that had a cell at the time of the block. A restore can lose a cell, and that store could then spend a
refund: see `regressions/restore_hides_card_block.py`. A block by `gift_card_key` is resolved at a hub, because [a store cannot](gift-card-keys.md).

A block was first acknowledged before its backup, so a restore lifted it while its store was cut off: see `regressions/restore_lifts_card_block.py`.
The answer now waits for the backup.

## A block that waited for the catalog

A healed store spent a blocked card for 5 s, because the block's directive shared a bulk reply with 60,000 products at 256 kbit/s.

| Design | Cost |
|---|---|
| Add the keys to `Reply.pending_block`, like items | That applies only in a live epoch, so the store spends for a round trip or a whole backlog of its recovery |
| List all unacknowledged blocks in each reply | A night's closures fill a slow link twice a second |
| **The newest 256 in each reply, in any epoch, and a reply that ends before the catalog** | Older ones apply a round trip after the new epoch's first merge |

The store commits them ahead of the change to `recovery`. That needs no order only because they are permanent, so the list omits keys that do not exist.
On real processes, the oldest of 301 blocks applied 1.9 s after the recovery began, and 13.0 s before the change, in one run each on a busy machine.
Keeping the store `partitioned` until it has them all would shorten nothing, because it spends its slices in that mode too.

## Checks on a slow link

The resolution of a `gift_card_key`, the wait for the merge, the read and the borrow shared one timeout of 1 s. On virtual time, with five sales a second,
a transfer by key failed at a round trip of 300 ms, and a load at 600 ms. After the timeout, a connected store accepted a block or a goodwill unchecked.

- The check needs no merge, because a shard has decided every signup and issue, and a store knows its own blocks. The two reads run in parallel, so it takes one round trip.
- `ReadTimer` ends a read after 1 s only in a cut, and otherwise after a lease. A write-off's read of the unlocated stock had the same bug, and does need its merge.
- The borrow that follows has its own second. A replay skips the check, and a block waits for the merge of its own position instead of the log's end.
- The state machine rejects an unchecked write unless the store is partitioned.

`SlowBalanceCheckTest` now replaces a card at 900 ms, and refuses unknown and blocked keys at 1,200 ms. The changes were measured only together.
**Cost:** when one shard stops answering and others do not, such a write waits for that lease, up to 3 s instead of 1 s.

## The block of a key that does not exist

A cut-off store cannot check a block. One with a mistyped number made the later signup of that number fail with `already_exists`, while lookups said `unknown_account`.

| Design | Cost |
|---|---|
| Refuse the signup with `account_blocked` | True, but a typing error still destroys a stranger's card |
| The shard drops the block at its merge | It loses the block of a card that a later import or salvage brings |
| **The signup or the issue removes the block** | An unblock directive, and a flag for the audit |

A signup elsewhere during the cut is concurrent with the block, so that account is blocked. A replayed signup keeps a block too, because a restore
from an old copy does not know their order. Both err towards a replacement, which loses no value. A rebuilt store gets its blocks and unblocks again.

## The limit on points and retries

The node that received a request checked `max_points` before the deduplication. So a sale that 0.3.0 had accepted got 400 after the upgrade, and its till
could book it again. That node now asks the leader for the identity's outcome first, which needs no new message, and so works with a leader of 0.3.0.

## Measurements

`escrow bench members`, with 3 stores, 2 shards and round trips of 20 to 25 ms. Each is one run on a saturated machine, before named tokens, and no
answer was wrong.

| Workload | Rate | p50 | p99 | Target |
|---|---|---|---|---|
| Import of 200,000 cards | 161,921/s | | | 1,000/s |
| Expiries | 2,264/s | 108 ms | 201 ms | 1,000/s |
| Writes of a replacement, 16 at a time | 76/s | 178 ms | 617 ms | 50/s |
