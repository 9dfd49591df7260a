# A corrected gain raised the found limit

Fault seed 92000003 found it, as the only failure among 360 new runs of the simulation at `e53a10b0`.

**Symptom.** A store found 3 units under a limit of 2. After a correction that revealed a debt of 6, the limit was 18 instead of 12, so stores could sell backordered units as finds.

**Cause.** `StockMerger` took every decrease by a count for a loss, also the correction of a gain. The history without the mistake raises no limit.

**Fix.** Only a difference's loss counts. An undo that causes a shortfall still raises the limit by that shortfall.

**Test.** `CountCorrectionTest.aCorrectionThatRevealsOnlyDebtRaisesNoFoundLimit`.

## Two errors of the model

A tester (a model) traced seeds 91000067 and 91000113 of `dd60e90a` to `FoundLimitModel`: a compensated loss still offsets a later shortfall, and a loss is compared with the
balance before its backlog's debits. Its two changes were tried and withdrawn. A reviewer (a model) found them looser than the rule: any compensation would settle the loss, and later
debits would count too.

The model now has narrower rules, with which both seeds pass at `dd60e90a`:

| Error | Rule |
|---|---|
| A settled loss offset a later shortfall | A loss is settled once every missing unit is debt or shortfall. A compensation alone settles nothing. |
| A loss was compared only with the balance before its backlog | It is also compared with the balance before its own report, whose end the shard's cursor shows. Later debits do not count. |

The model also kept losses by Raft index, so it raised the limit once for each command of a batch. It now keeps them by command, which is stricter.
