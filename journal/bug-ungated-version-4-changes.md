# Changes after 0.4.0 still called themselves version 4

**Found by** a review of the difference from the released commit, dd60e90a.

**How it would show.** A store with nodes of both builds would halt or diverge, and a store's log of 0.4.0 would not replay.

| Change | At a node of 0.4.0 | Fix |
|---|---|---|
| The command `block_balances` | Halts: no known kind | `EARLY_BALANCE_BLOCKS` |
| The directive `unblock_balances` | Halts | `BALANCE_UNBLOCKS`. The shard keeps the block while a store that has it is older. |
| An unverified credit or block is rejected | Accepts it, so the replicas differ | `VERIFIED_BALANCE_KEYS` |
| Unfilled orders, fills, write-offs in sums | Other effects and snapshots; a replay throws on a page of stock records | Gated with the stock rules |
| `pending_issues`, `local_blocks`, the new fields of pruned blocks, the channels of a move | Ignored | None needed |
| The points limit, and the timers of balance checks | The leader decides before any command | None needed |
| Blocks with the new stock effects | Gets none: a store moves to version 5 after the hubs | They keep the version byte 4, which differs from 5 by one bit and has no checksum |
| The statement index, cached backlog ranges | Have their own versions, and are rebuilt | None needed |

A block of an unknown key that 0.4.0's hubs merged does not record its store, which could therefore not be told. Such a block stays, as it did in 0.4.0.

**Tests.** `Version4StoreTest`, whose three tests fail without the gates. `GoldenLogTest` has 191 logs of 0.4.0, with 26,479 commands. I recorded the
3,500 distinct logs of that release's store tests and simulations, and chose greedily until they covered every field, enum value and pair of
consecutive stock effects that any had. The released jars computed the checksums. `LedgerFormatTest` has 168 snapshots that were chosen alike.

**Cost.** A store gets the three fixes only once all its nodes are upgraded.
