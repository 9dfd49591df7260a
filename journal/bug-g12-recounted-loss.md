# G12: a salvage deducted a recounted loss twice

**Found by** an independent tester, a model.

**How it showed.** A store sold 30 units, lost its disks, and counted its stock. After the salvage of a found disk the balance was 940 for 970.

**Cause.** The count had lowered the balance by 30, and the salvaged sale lowered it again. `CountReplay` restored the record with an
ordinary count, whose increase came out of `unlocated`. A salvaged delivery had the opposite error.

**Fix.** `CountEffects` keeps what each count did to the record and to the balance. A replay names the time of the first salvaged
operation, and first undoes the later counts that it reverses, as the correction of a mistyped count does. Only the rest is a new count.

**Options that lost,** by argument. Always bypassing `unlocated` is wrong when the count had located units. One flag for each record is
wrong when the salvaged operations explain more than the count's loss.

**Cost and limits.** Format version 3. Each count line that changes a record appends an entry to the shard's record file, for ever;
only a salvage reads them. Counts from before version 3 have none. If the salvaged log's own count is the latest one, it is applied as
an ordinary count.

**Test.** `SurvivingDiskSalvageTest.aSalvageRevisesTheCountThatReflectedItsOperation`.

**Remainder.** f09b8c51 has a fix that passed its test. It shares code with B5's failed attempt, and was reverted with that.

**Open.** A count from before the upgrade is not revised: 8,940 units for 8,970. Expected to fail:
`UpgradedChainRepairTest.salvagedSaleThatACountBeforeTheUpgradeReflectedIsDeductedOnce`, which passes if the chain starts at version 3.
