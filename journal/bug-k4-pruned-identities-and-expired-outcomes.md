# K4: a salvage lacks the evidence that pruning or expiry has deleted (partly fixed)

**Found by** a review of the documented limits, by a model.

**Symptom.** A salvage omits a sale whose till reused a pruned sequence. It also books a truncated request whose refusal has expired.

**Cause.** Pruned history keeps identities, but no requests, so a retry and a reuse look the same. Refusals are never archived.

**Fix, in part.** `escrow prune` refuses to run while the hubs list `unmerged_operations` of a store.

**Still open.** A rollback that the hubs learn of after the prune, and a direct `PUT /v1/checkpoints`. A fingerprint of each pruned
operation would decide those, and was not tried. Nor was a longer retention of refusals and conflicts. Without them, the disks do not show
whether the till got a refusal or, on a lost branch, an acceptance.

**Cost.** No store's history is pruned until that store is salvaged.

**Tests.** `PruneRefusalTest`. Expected to fail: `RepairKnownIssuesTest.saleUnderAnIdentityOfPrunedHistoryIsSalvaged`.
So is `ExpiredRefusalTest`.
