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

## Measurements

`escrow bench members`, with 3 stores, 2 shards and round trips of 20 to 25 ms. Each is one run on a saturated machine, before named tokens, and no
answer was wrong.

| Workload | Rate | p50 | p99 | Target |
|---|---|---|---|---|
| Import of 200,000 cards | 161,921/s | | | 1,000/s |
| Expiries | 2,264/s | 108 ms | 201 ms | 1,000/s |
| Writes of a replacement, 16 at a time | 76/s | 178 ms | 617 ms | 50/s |
