# A second restore repeated a compensation

- **Found by** CI, after a change of timing had made another store reset first.
- **Symptom.** The hubs were restored twice from one log. A debt of 19 points got compensations of 9, 10 and 9.
- **Cause.** The log had a store as inactive. The first restore learned of its lost reconnection, and awaited all stores from then on. So their reconnections to that ledger were
  not recorded as such, and no directive carried one. The second restore did not await the store that held the compensations.
- **Fix.** Awaiting all stores counts as a reconnection, so each later directive carries its index until the repository has it.
- **Cost.** A few bytes in the directives between a restore and its next upload.
- **Test.** `RepaidCompensationTest.openCompensationsOfTwoLostLedgersAreNotRepeated`, unchanged.
