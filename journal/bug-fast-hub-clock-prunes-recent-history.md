# A fast clock at one hub pruned recent history

- **Found by** an independent tester, a model, by reading. The simulation reproduced it.
- **Symptom.** With one hub's clock ten days ahead, `prune --retention-days 7` deleted a sale that was seconds old, at all hubs.
- **Cause.** The node that got the request computed the cutoff from its own clock alone.
- **Fix.** Each node of all three hubs returns its time in the prune's audit. The prune refuses if one differs by more than an hour, and moves
  its cutoff back by that hour. Taking the earliest time instead would let one slow clock stop all pruning silently.
- **Cost.** History is kept an hour longer, and a wrong hub clock stops prunes until it is corrected. If all hub nodes share one wrong time, nothing detects it:
  an idle week leaves the same records.
- **Test.** `AuditTest.aNewSaleIsNotPrunedBecauseTheClocksOfOneHubAreAhead`.
