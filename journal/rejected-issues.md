# A rejected gift-card issue removes its card

## Problem

A shard creates a card when it decides the intent, and the store logs the issue afterwards. If the store was lost in between, the card stayed in the ledger
although the operator rejected the issue. The history checker had been relaxed to allow that. Without a surviving disk it was worse: nothing listed the card.

## Options

| Option | Verdict |
|---|---|
| Fund a card only when its outcome is merged | A store that hands out the code and is then destroyed leaves the same ledger, and that customer has paid. |
| Cancel every unacknowledged issue at a rebuild | The same. Only the till's receipt tells the two apart. |
| Set the balance to 0 | A retry would get `already_exists`, and a found log could not fund it. |
| **The operator decides, and a rejection parks the card** | Chosen. A parked card does not exist, so a retry or a found outcome creates it by the ordinary path, once. |

The options that lost were rejected by reasoning. `RejectedIssueTest` has the cases.

## The hard parts

- **No disk has the request.** The decision's directive now names its issue, so the shard's pending directives are the record of the issues without a
  reported outcome. The last step of a salvage lists them. They have no request, so a confirmation cannot add them to the history.
- **When to cancel.** Only at the last step, when every log is merged and the store's slices are dropped. A card with a debit, another balance, a block, or a
  slice at another store was presented by somebody, and stays.
- **A retry in flight.** An acceptance that the store has not received becomes a refusal. Otherwise the store would hand out the code of a cancelled card.
- **Two shards.** The home shard has the list, and another may have the card. The card's shard records the rejection first, so a crash leaves the issue listed.
- **An intact store** completes its pending issues after the restart, so those must not be listed. The salvage states how far its log reaches.

**Wrong guess:** that a store which has not diverged has every intent that the shards have merged. An old copy that has recorded nothing since has no divergence either.

The history checker now rejects all unconfirmed operations before its final reads, and allows no card without an issue. One run with `--disasters`
(seed 3201, 100 s) rejected three operations of a running and a retired store, and passed.

## Limits

- An issue of another reason than `no_outcome` was accepted, so its rejection keeps the card. So does one whose retry may be in pruned history. Neither has a test.
- An issue whose outcome was reported, but is on no disk, is part of a gap and is not listed. Its card stays.
