# F6: Restored hubs reused ids

Found by an independent tester, a model.

## Symptom

After a restore, a `resolve` with `If-Match` marked another, unpaid charge done (`restore_reuses_action_id`), and two compensations
had one id (`restore_reuses_compensation_id`).

## Cause

An id was a function of the record's index, which a restore sets back.

## Fix

From format 3, a restore or a detected rollback continues the ids of actions and compensations from the time in milliseconds.
A fixed increment would repeat them when one backup is restored twice.

## Cost

Ids after a restore have 13 digits or more, and snapshots two new fields.

## Tests

`RestoresTest.recordsAfterARestoreHaveOtherIdsThanThoseOfTheLostLedger` and `regressions/restore_reuses_compensation_id.py`.
