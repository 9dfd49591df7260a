# Open: `store retire --lost` lists merged operations as uncertain

- **Found by** an independent tester, a model, as a lead, and reproduced on real processes.
- **Symptom.** A cut-off store sells, and elects a leader, as after a restart. It reconnects, reports everything and retires. `store retire --lost`
  without `--from` then lists those sales as uncertain, and the audit exits 1. The balances are right. Giving the disks to `--from` empties the list.
- **Cause.** A report has only the term of its sender. An archived operation is confirmed only if a reporting leader recorded it or a later one, and
  a retired store records no later one.
- **Failed attempt.** Treating a retired store's operations as confirmed if its history reaches the merged position emptied the list. But after a
  rollback, the history can reach that position on another branch, and the attempt then hid 4 of its 12 uncertain sales. The hubs cannot tell an
  election from a rollback, because archived blocks have no terms.
- **Tests.** `DestroyedBranchTest.saleBeforeAnElectionInACutIsNotUncertain` is expected to fail.
  `archivedBranchThatCoversAllPositionsOfARetiredStoreIsUncertain` checks the rollback.
