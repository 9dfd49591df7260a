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

A store that still runs 0.2.0 under upgraded hubs reports no times, so its counts had no entry either. They now get the time of their merge
(`UntimedCountTest`).

**Still open.** A model that tested this found that a count which only located stock has no adjustment, so a salvaged delivery that it reflected is
cancelled. The hubs cannot decide that. Import 100 of 1,000 units at the store and count 150, or import 150 and count 150: both leave the same records, balance
and history. A salvaged delivery of 50 from before the count is on the shelf in the first run, and lost in the second. Always assuming the first was rejected,
because it would hide the real loss of a salvaged count. The found disk's own stock record would separate the two, and reading it was not tried.
The salvage and the audit name the item if an operation from before the upgrade changes its record by more than the known effects explain
(`UpgradedChainRepairTest.salvagedDeliveryThatACountBeforeTheUpgradeLocatedIsUncertainUntilARecount`). Expected to fail:
`UpgradedChainRepairTest.salvagedDeliveryThatACountBeforeTheUpgradeLocatedIsAdded`.
