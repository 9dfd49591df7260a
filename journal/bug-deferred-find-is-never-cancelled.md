# A find's deferred cancellation was never retried

- **Found by** an independent tester, a model.
- **Symptom.** A store applies a recall, but its release is lost in a cut, so another store finds those units. They stayed in the balance after the
  heal, and 15 of 10 were sold.
- **Cause.** The shard asked whether the reconnected store held the item only after it had merged that release.
- **Fix.** It asks before the fence. A rebuild and a forced retirement also drop slices, and now retry too. Format version 3.
- **Test.** `regressions/deferred_find_is_never_cancelled.py`.
