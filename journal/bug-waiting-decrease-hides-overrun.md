# A count's waiting decrease hid another store's overrun

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** In a cut, one store counted 100 instead of 1, and corrected that. Another oversold the item by 6 units. They reconnected together, and the item
  ended with no compensation and 6 unlocated units.
- **Cause.** The correction's decrease waited for a recall, so the second backlog met a balance that was 99 too high, and opened no claim. The decrease then stopped
  at zero. Only a backlog's own store had its waiting decreases applied at the merge.
- **Fix.** From format version 3, a backlog that leaves too little for other stores' waiting decreases applies them too, and claims the overrun. They stop at zero on
  the balance before that backlog.
- **Cost.** Like the store's own, such a decrease no longer waits for its recalls. What connected stores sell of those units meanwhile joins the backlog's overrun.
- **Tests.** `WaitingDecreaseTest` and `regressions/waiting_correction_hides_overrun.py`.
