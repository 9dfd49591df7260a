# The simulation's audit check races with a retry

- **Found by** the simulation: disaster seed 510134 at 318f1210. The check is still wrong.
- **Symptom.** "P1 is violated: the audit passes, although no hub has 1 operations".
- **Trace.** A store was rolled back in a cut, so only a detached disk held a sale. Its till's retry was accepted anew at 202,629 ms.
  The check read the archives 65 ms later. All three hubs listed the sale by 203,197 ms, and the audit ended at 204,044 ms.
- **Cause.** `DisasterRun.checkAuditBeforeRepair` assumes that a survivor on a running store's disk was there before the chain settled.
- **Test.** None.
