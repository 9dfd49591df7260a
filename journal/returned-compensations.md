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
  Deducting the 6 from the restored overrun of 4 loses a backorder. The missing units are the last ones debited, so a backlog reports
  `unmergedDebit`, and only the overrun beyond it is deducted. That sum is net of credits: a gross one would compensate the sale of a delivery
  while the old debt is open.
- **A cursor.** A returned compensation joins the end of the list, behind a cursor that has seen it. The cursor therefore keeps the last lost id.
- **The read's wait of 1 s** for the backup remains only for a compensation that its store has not acknowledged.

## Limits

- If neither the store nor the repository has a compensation when P5 makes the hubs list it, no disk tells that history from one without it.
- Reasoned, not tested: the lost hubs compensate a key, a credit repays that, and they are lost while a second claim on it is open. The store's
  second backlog counts as merged, so the first compensation is deducted from its overrun.
