# A move of the hubs after the upgrade refused all signups

- **Found by** an independent tester, a model.
- **Symptom.** The hubs were moved under 0.2.0, upgraded and moved again, with one store not installed. Signups and new items got 409.
- **Cause.** That store was still replaying since the first move, so `RestoreEvidence.beginCollection` continued a restore that it took
  for proven. Release 0.2.0 records no such proof.
- **Fix.** The first collection at format version 3 always starts as a possible move.
- **Test.** `regressions/move_after_upgrade_refuses_signups.py`.
