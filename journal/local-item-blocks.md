# Local item blocks

## Problem

A model that tested a recall saw a cut-off store sell the blocked item, and its manager had no way to stop that.

## Options

They were compared by argument.

| Option | Verdict |
|---|---|
| Add the item to the session's blocked items | A fence replaces that set, and a reset would make it a block of the whole chain. |
| A setting in the store's state, without an identity | A delayed removal would lift a later block, and neither the feed nor a rebuild would have it. |
| **An operation whose lines have quantity 0, and a separate set** | Chosen. Deduplication, the feed, the digest and the salvage need no new case. |

A sale pays one `isEmpty` for each line, or one hash lookup while the store has a block.

## Rebuilds and prunes

Open orders and pending lines survive a rebuild because a prune stops before them. A recall can last for ever, so that would end a store's retention.
Instead each block header lists its item blocks, and a pruned header keeps them, at about 15 bytes an operation. The rebuild replays them in the
salvage's order of anchors. A block that no hub and no disk has is lost, like any other operation of that cut.

## Availability

At first the ledger did not know local blocks, so availability offered units whose order the store refused.

| Option | Verdict |
|---|---|
| A report lists the block operations of its range | Every path that merges or undoes a range needs a case: summaries of a cut, the undo log, rebuilds, and salvages with their anchors. |
| Every report has the whole set | A recall of 1,000 items would add 1 kB or more to each report, for as long as it lasts. |
| **The whole set, while the reply's hash differs** | Chosen. It costs nothing without a block, and 10 bytes a reply with one. Any repair corrects it with the next report. |

The hash alone is not enough, because reports are pipelined: after a block and its removal, the last reply still shows the empty set. So a
report also has the set until the shard has merged the position of its last change.

## Not done

The store keeps its slice of a blocked item until a borrow recalls it.
