# N34: the upgrade changed operations' feed ids

**Found by** an independent tester of the fixes, a model. I3's fix caused it.

**How it showed.** A consumer that had read 5 sales on 0.2.0 booked them again when they were salvaged after the upgrade. Any
reread from an older cursor would do the same.

**Cause.** I3 added `business_date` and other fields to the id's hash, for all history.

**Fix.** That part of I3 was undone. The history does not record an operation's format version, so the new fields cannot be limited
to new operations without a new block format. [I3](bug-i3-feed-after-repair.md) now changes only an id that two requests would share.

**Test.** `UpgradedChainRepairTest.chargeFromBeforeTheUpgradeKeepsItsKeyAndFeedIdAfterARestore`. It replaced a test that required the
released id of new operations too, which [N60](bug-n60-feed-id-salvage-order.md) has changed.
