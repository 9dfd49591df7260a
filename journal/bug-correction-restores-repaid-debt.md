# A correction restored a debt that a delivery had repaid

- **Found by** a model that reviewed [the simulation's bound on restored debt](restored-debt-in-the-model.md), and reproduced on real processes.
- **Symptom.** An item had a debt of 5. One store mistyped a count, and another received 5 units. The first corrected its count in a cut, and sold
  4 units. That overrun got no compensation, and the audit passed.
- **Cause.** `Counts.correctCount` allowed the whole debt from before the corrected count to return, so the shard took the later sales for that debt.
- **Fix.** A correction restores at most the shortfall that it leaves at its own position.
- **Cost.** A connected store's waiting decrease stops at that lower debt too. It leaves the rest unlocated, like any decrease that stops at zero.
- **Open.** An overrun that is merged before the correction is still taken for the repaid debt. An exact fix needs the highest balance since each
  count, which the shard does not record; it was not attempted. A correction that a resync repeats keeps the old rule, because its decision overrides
  the evaluated balance.
- **Tests.** In `RestoredDebtTest`, `overrunAfterACorrectionIsCompensatedIfADeliveryRepaidTheDebt` fails without the fix, and
  `overrunBeforeACorrectionIsCompensatedIfADeliveryRepaidTheDebt` is expected to fail.
