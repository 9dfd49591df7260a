# Stores return the compensations that a restore has lost

## Problem

A compensation is due within 60 s while the repository is down. If the hubs were lost then, and a credit had covered the overrun, the restored hubs
never wrote it again (`restore_drops_listed_compensation.py`). Without a credit they wrote it under a new id.

## Options

| Option | Verdict |
|---|---|
| List a compensation only after its upload | Breaks P5. |
| Replay the backlogs in their original merge order | The order itself is lost, and recording it costs every report. |
| Send each compensation to every store | Survives the loss of its own store, but a storm's directives grow 1,800-fold. |
| **Send it to its own store, which returns it in its reset** | Chosen. One directive entry a compensation. The others were rejected by reasoning. |

A copy needs no acknowledgement of the backup. It has the store's merged position, and a ledger that has merged more has the compensation. So the
store deletes it with that event, which already waits for the backup. That also serves a restore without a repository.

## The hard parts

- **A returned compensation must hide no new overrun.** 6 are compensated, a delivery repays them, and the store oversells 4 while the hubs are lost.
  Deducting the 6 from the restored overrun of 4 loses a backorder. [Below](#which-missing-units-a-returned-compensation-explains) is the rule.
- **A cursor.** A returned compensation joins the end of the list, behind a cursor that has seen it. The cursor therefore keeps the last lost id.
- **The read's wait of 1 s** for the backup remains only for a compensation that its store has not acknowledged.

## Which missing units a returned compensation explains

The missing units are the last ones debited, so the question is how many debits followed the compensation.

| Option | Result |
|---|---|
| The stores sum the cuts that they do not know to be *merged* (the first version) | Wrong both ways. A merged cut with an open claim counted as handled: 6 instead of 6 and 6. A merged cut whose reply was lost counted as new: 6 and 5 instead of 6. |
| The shard tells a store each open claim | Fixes the first only. The store that lacks the reply cannot be told. Rejected by reasoning. |
| A copy lists the other stores' merged positions | Exact, but up to 1,800 positions a directive, and every backlog would have to be split at a position from another store's reset. Rejected by reasoning. |
| A copy has the ledger's number of its last unit | That number grows by each merge's *net* debit, and a restore joins several merges into one backlog. |
| **A copy has the key's gross debits and its debt** | Chosen. Gross debits are a sum, so they do not depend on how reports were split. It costs 8 bytes a key: an account's row has 80 instead of 72. |

The growth of the gross debits since the last copy bounds the later debits. It is not enough alone, because a cut that sells its own delivery while the debt is
open causes no compensation. So each backlog still reports the net debit of its *unsettled* cuts, and the smaller of the two counts. The copy's debt
bounds what is still owed, which covers a claim of another store that was open at the time.

Writing the tests found further wrong answers of this kind (`RepaidCompensationTest`), and all are fixed:

- The repository *had* the first compensation, but not the delivery that repaid it. The backlog netted that delivery against the next cut, so the old debt seemed open.
- A loss or a voided delivery exposed later sales, which counted as the returned compensation's units: no shortfall, or no new backorder.
- Repaid units were marked as the newest ones, so a void after the restore found them compensated.

**Wrong guess:** that a count's loss adds debited units, so that a copy needs the item's derived total too. A loss only uses up credits, and exposes the old debt again.

**Wrong guess:** that a copy's debt is the key's. A restored shard writes new compensations before it adds the returned ones to the debt, so a second restore repeated those.

## Limits

- If neither the store nor the repository has a compensation when P5 makes the hubs list it, no disk tells that history from one without it.
- Reasoned, not tested: a cut sells its own delivery while the debt is open, and another backlog has a loss or a cut that is not known to be settled. Both bounds
  are then loose, and that sale can get a compensation, as if the store had reconnected between the two. No unit gets two, and none is missed.
- A restored overrun is charged to the first claim that has spent enough. That can be another store than the lost ledger would have chosen.
