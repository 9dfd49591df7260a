# Rebuilding the only witness let a card pay twice

- **Found by** an independent tester, a model, on real processes, in [the fix for absent stores](bug-absent-store-holds-back-restore.md).
- **Symptom.** A store reconnected in a repository outage, a card paid there, and it was cut off. After the restore its only witness was rebuilt, and the card paid again.
- **Cause.** Only a reset reports a witness's knowledge, but a rebuild also ends the wait for it. The fix had judged that too rare.
- **Fix.** Once an awaited store is rebuilt or declared lost, the shard awaits all stores.
- **Cost.** Stores that were cut off before the loss, or never connected, then hold back the older cards and the doubtful compensations.
- **Test.** `AbsentStoreRestoreTest.aRebuiltWitnessReleasesNoCard`.
