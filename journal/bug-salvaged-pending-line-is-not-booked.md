# A salvaged delivery's pending line is never booked

- **Found by** a model, in disaster seed 410236 of the simulation, at commit 7e816997. It was not tried on real processes.
- **Symptom.** A store's archives forked, and the store was salvaged. The history then had a salvaged delivery with a pending line of 12 units,
  but the store listed no pending line, and booked none when the item was created. The seed's interruption of the salvage is not needed.
- **Cause.** `Salvage.isHistoryPrefixOf` runs before the merge, whose fork repair appends the branch of another hub. The restart point therefore
  states that the store's log is the sole branch. It does list the pending line, but for a sole branch `StoreState` keeps only the store's own lines.
- **Open.** No fix was attempted. Two untested candidates: omit the statement for a forked archive, or add the restart point's lines for a sole branch too.
- **Test.** `ArchiveForkTest.pendingLineOfALostBranchIsBooked`, an expected failure: the stock is 0 instead of 12. It fails if hub 2 or hub 3 has
  the lost branch, and passes if hub 1 has it. `pendingLineOfTheCurrentBranchIsBooked` is its control.
