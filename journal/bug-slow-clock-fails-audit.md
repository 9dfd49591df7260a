# One sale under a slow store clock failed the audit, and blocked prunes

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** After a compensated cut was pruned, its store recorded a sale with a clock 30 days behind. The audit reported `sold in a cut at store 1`,
  and every prune refused.
- **Cause.** A compensation did not say where its sales were. `CompensatedSales` guessed whether they were pruned from the store's recorded times.
- **Fix.** A claim records the positions of the merges that have added to it, and an undo takes those of the backlogs whose overrun it reveals. The
  compensation keeps them. The audit skips one whose positions start in pruned history, and requires each other's sales at its own positions.
  A sale that was recorded as connected counts only if it was merged in a backlog or a recovery.

| Source of the positions | Verdict |
|---|---|
| The session's last backlog | Tried first. It has no start for an undo, a restore, or a claim that outlasts its epoch, so those accepted any earlier sale, and still needed the clock. |
| The claim, or the revealed backlogs | **Chosen.** The history still decides how many units were sold there, and in which mode. |

This difference no longer stops a prune. No repair takes a compensation back, so a wrong one would have stopped all prunes, and the checkpoint does not depend on it.

- **Cost.** Three integers in each claim and compensation. A prune can delete the evidence of a wrong compensation if nobody runs the audit.
- **Tests.** `AuditTest.auditAcceptsAPrunedCompensationAfterASaleUnderASlowClock` and `CompensationAuditTest`, whose cases of epochs and times became cases of positions.
- **Open.** The audit still trusts that a shortfall is no overrun. That was not attempted: the bound of each item's losses and write-offs needs a sum
  that earlier checkpoints lack, and lifetime losses would excuse nearly any amount.
