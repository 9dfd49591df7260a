# The simulation's model rejects a waiting correction that reveals an overrun

- **Found by** the simulation: fault seeds 510911, 138 and 401401 at 318f1210. The check is still wrong.
- **Symptom.** "P1 is violated: counts changed the records of ITEM item-1", where a removal leaves a negative balance.
- **Trace.** In 510911, a correction's decrease of 3 waits for a recall, at a balance of 4. Another store's backlog then has a net debit of 3.
  The decrease leaves -2, and 2 units are compensated, as [intended](bug-early-decrease-oversells.md). The other two seeds leave -1, and compensate 1.
- **Cause.** `StockRecordModel` sets `minCorrectedBalance` when the correction is merged, and does not lower it for a backlog that is merged while the decrease waits.
- **Test.** None for the model. `WaitingDecreaseTest.unreportedConnectedSalesAddNoOverrun` asserts the shard's result.
