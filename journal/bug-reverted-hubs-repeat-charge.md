# Reverted hubs paid a supplier twice if no store reported within 8 s

- **Found by** an independent tester, a model. It was listed as undecidable, and a review by another model called it an unsafe default.
- **Symptom.** Hubs without a repository started from disks on which a charge that had run was pending. Its store was cut off, so they sent it again.
- **Cause.** The hold ended after 8 s whether or not a store had reported, and a store learned nothing of an attempt.
- **Fix.** Without a repository, each attempt sends the charge's store an empty directive, and begins only while that store is live. A charge from before the
  leader's process waits for that store's report, which then reveals the rollback. Both apply only if the supplier may have no record of the key. Hubs with a repository
  wait for the report if they start on disks from an outage, which may precede a change of the repository.
- **Wrong guess.** That waiting for the store cannot help, because an idle store knows no more than the old disks. The hubs can tell it.
- **Rejected.** Marking those charges `in_doubt` after every restart of a shard: an operator would have to decide each one after a routine upgrade.
- **Cost.** Such a charge waits for the end of its store's cut.
- **Open.** The request does not wait for the directive's acknowledgement, so a cut that begins in those seconds, and lasts until the revert, still hides the attempt.
  A store that is retiring, or runs 0.3.0, is no witness.
- **Tests.** `RevertedHubsChargeTest.storeThatWasIdleAndReportsLateStopsTheCharge`, `regressions/unreported_rollback_repeats_charge.py`. `AbandonedRepositoryTest.revertedHubsHoldTheChargeUntilItsStoreReports`.
- **Review.** Another model found the new test's check of the gauge too weak. It now asserts it at all three nodes of the charge's shard.
