# Two salvages out of order lost a count's gain

- **Found by** a tester, a model, on real processes.
- **Symptom.** A store was rebuilt twice, and the later disk was salvaged first. The record was 3, and the balance 0. Release 0.4.0 was right.
- **Cause.** A replay derives the state that precedes it as the shard's sums less the effects that its operations have recorded. Those sums also include the revisions of earlier
  salvages. So units that such a revision had drawn counted as drawn before the fork, and absorbed the gain. The open finds, the unfilled orders and the book before a count had
  the same error, in either order of the salvages.
- **Fix.** A shard keeps each rebuild's revision with the range that it has replayed (`RevisedRange`). A replay that starts inside such a range of one of its items starts at that
  range instead, and subtracts the revisions that it covers.

| Option | Verdict, by argument |
|---|---|
| Subtract all of `replay_sums` | Wrong for a revision that precedes the fork. |
| Always replay from the store's first salvage | Exact, but the tills would wait for a year of history, part of which may be pruned. |
| Solve for the opening state | Impossible: a later, deeper draw hides it. |

- **Cost.** The shard keeps each revision a second time, until its history is pruned. An overlapping salvage reads the earlier one's range again. A revision of 0.4.0 has no
  range, and still counts as preceding every replay.
- **Tests.** `LateSalvageTest.aGainCountsIfTheLaterCutIsSalvagedFirst`, `regressions/salvage_order_loses_counted_gain.py`, and
  `ReplayLoaderTest.theLostBranchesOfTwoGenerationsGiveTheSameSumsInEitherOrder`, of whose 100 random histories 28 failed without the fix.
- **Lead.** The tester saw four more of 150 balances differ from its model after two salvages. They were not run again.
