# A transfer was compensated while a restore was unsettled

- **Found by** the simulation, in disaster seed 3, after a change of timing. The audit reported compensations without a sale in a cut.
- **Symptom.** After a restore that still awaited one store, another transferred goods that the chain had sold. It got a compensation instead of shortfall.
- **Cause.** A restored backlog's write-offs count toward its claim, and `RestoredBacklogs` separates them later, from that backlog's totals. Every
  later report of the same epoch was treated alike, but added no totals.
- **Fix.** Only the backlog itself is treated as restored.
- **Cost.** None.
- **Test.** `SoldGoodsTransferTest.suchATransferIsNotCompensatedWhileARestoreAwaitsAnotherStore`.
