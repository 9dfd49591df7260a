# A decrease that skipped its recalls let connected stores oversell

- **Found by** an independent tester, a model, in fault seed 400941 of the simulation. About 2% of new fault seeds failed alike.
- **Symptom.** A count's decrease of 27 left a balance of -3. In a unit test, a cut-off store sold 2 units, and the balance ended at -4.
- **Cause.** The first fix of [a hidden overrun](bug-waiting-decrease-hides-overrun.md) applied other stores' waiting decreases when a backlog was merged. Connected
  stores still held the removed units, so their sales added to the overrun, which P2 bounds by the cut-off stores' slices. No release has this bug.
- **Fix.** Those decreases wait for their recalls again. Only a correction goes below zero for another store's backlog, by at most its net debit.
- **Test.** `WaitingDecreaseTest.unreportedConnectedSalesAddNoOverrun`.
