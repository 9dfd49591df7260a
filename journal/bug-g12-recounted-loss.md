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
only a salvage reads them. If the salvaged log's own count is the latest one, it is applied as
an ordinary count.

**Test.** `SurvivingDiskSalvageTest.aSalvageRevisesTheCountThatReflectedItsOperation`.

**Remainder.** f09b8c51 has a fix that passed its test. It shares code with B5's failed attempt, and was reverted with that.

**Counts from before the upgrade** have no such entry, and were not revised: 8,940 units for 8,970. But each one that changed the balance
left an adjustment in the feed. A salvage now converts the store's adjustments between its first operation and the upgrade. They have the hub's time
of the merge, so a count is missed if the store's clock was ahead by more than the interval between the two operations. Converting the whole feed at
the upgrade was rejected, because it would stall every shard for a rare event. The test is
`UpgradedChainRepairTest.salvagedSaleThatACountBeforeTheUpgradeReflectedIsDeductedOnce`.
