# A corrected gain raised the found limit

Fault seed 92000003 found it, as the only failure among 360 new runs of the simulation at `e53a10b0`.

**Symptom.** A store found 3 units under a limit of 2. After a correction that revealed a debt of 6, the limit was 18 instead of 12, so stores could sell backordered units as finds.

**Cause.** `StockMerger` took every decrease by a count for a loss, also the correction of a gain. The history without the mistake raises no limit.

**Fix.** Only a difference's loss counts. An undo that causes a shortfall still raises the limit by that shortfall.

**Test.** `CountCorrectionTest.aCorrectionThatRevealsOnlyDebtRaisesNoFoundLimit`.

## Two errors of the model

A tester (a model) traced seeds 91000067 and 91000113 of `dd60e90a` to `FoundLimitModel`: a compensated loss still offsets a later shortfall, and a loss is compared with the
balance before its backlog's debits. Its two changes were tried and withdrawn. A reviewer (a model) found them looser than the rule: any compensation would settle the loss, and later
debits would count too. Those seeds have other schedules now, so a new seed can still fail in these two ways.
