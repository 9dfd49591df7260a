# N45: moved hubs defer compensation

- **Found by** an independent tester, a model.
- **Symptom.** The hubs are moved while a store is cut off. Other stores' overruns are compensated only when it reconnects.
- **Cause,** by reading. `host trust` records a restore, so every store is REPLAYING until it connects, and
  `Settlement.mayLackCredits` defers the claim while `isAnyStoreReplaying()`.
- **Fix.** None yet.
- **Test.** `moved_hubs_defer_compensation.py`, which is expected to fail.
