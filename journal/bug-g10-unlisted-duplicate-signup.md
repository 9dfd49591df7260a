# G10: a salvage added a second signup of an account, and listed nothing

**Found by** an independent tester, a model.

**Symptom.** A signup got 503 in a cut, and the customer signed up at another store. After a rebuild of the first store from its disks,
the history had both signups, and `/v1/discrepancies` had no `duplicate_signup`.

**Cause.** A salvage counts an undecided signup as accepted, because its till may hold an acceptance. A shard lists the duplicate if it
knows which store created the account, but it recorded that only after a restore.

**Fix.** From format version 3 on, a shard records the store of every signup. The history still has both operations. The duplicate of an
imported account is listed with one store. An account that was signed up before version 3 has no record. A signup that was logged at version 3
cannot have created it, so a salvage names those to the shard, which lists them with one store too. A signup that stayed undecided from before the
upgrade may be the account's own, and is not listed.

**Still open.** A history check found a second, undecided signup at the store that had created the account. The salvage books it, and the shard takes
it for a replay of the first, because it records only the store. Recording the identity too was not tried.
`RepairKnownIssuesTest.undecidedSecondSignupOfOneStoreIsRefusedOrListed` is expected to fail.

**Cost.** One entry in the record file for each signup.

**Test.** `RepairCompletionTest.undecidedSignupOfAnAccountThatAnotherStoreCreatedIsListed` and
`RepairKnownIssuesTest.undecidedSignupOfAnImportedAccountIsRefusedOrListed`, and `UpgradedChainRepairTest`.
