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

A history check then found a second, undecided signup at the store that had created the account. The shard took it for a replay of the first,
because it recorded only the store. An intent now carries a hash of its request, which the shard records and compares. For an account from
before version 3, it records the first signup that a rebuild reads.

**Cost.** One entry in the record file for each signup, and 10 bytes in its intent.

**Test.** `RepairCompletionTest.undecidedSignupOfAnAccountThatAnotherStoreCreatedIsListed`, `UpgradedChainRepairTest`, and in `RepairKnownIssuesTest`:
`undecidedSignupOfAnImportedAccountIsRefusedOrListed`, `undecidedSecondSignupOfOneStoreIsRefusedOrListed` and
`signupWhoseDecisionWasLostIsNoDuplicateOfItself`.
