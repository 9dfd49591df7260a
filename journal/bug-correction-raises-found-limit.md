# A corrected gain raised the found limit

Fault seed 92000003 found it, as the only failure among 360 new runs of the simulation at `e53a10b0`.

**Symptom.** A store found 3 units under a limit of 2. After a correction that revealed a debt of 6, the limit was 18 instead of 12, so stores could sell backordered units as finds.

**Cause.** `StockMerger` took every decrease by a count for a loss, also the correction of a gain. The history without the mistake raises no limit.

**Fix.** Only a difference's loss counts. An undo that causes a shortfall still raises the limit by that shortfall.

**Test.** `CountCorrectionTest.aCorrectionThatRevealsOnlyDebtRaisesNoFoundLimit`.

## Two errors of the model

`FoundLimitModel` has the two changes with which a tester (a model) made seeds 91000067 and 91000113 pass on `dd60e90a`: a compensation settles a loss, and a loss is compared
with the balance after its backlog's debits. Those seeds have other schedules now, so they were not repeated.
