# A count's waiting decrease hid another store's overrun

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** In a cut, one store counted 100 instead of 1, and corrected that. Another oversold the item by 6 units. They reconnected together, and the item
  ended with no compensation and 6 unlocated units.
- **Cause.** The correction's decrease waited for a recall, so the second backlog met a balance that was 99 too high, and opened no claim. The decrease then stopped
  at zero. Only a backlog's own store had its waiting decreases applied at the merge.
- **Failed attempt.** Applying the waiting decreases at the merge [let connected stores oversell](bug-early-decrease-oversells.md).
- **Fix.** From format version 3, a waiting correction records the net debits of other stores' backlogs that leave too little for it. After its recalls it may take
  the balance that far below zero, and opens claims for those stores. A count that corrects none stops at zero, as it does if it arrives after the backlog.
- **Cost.** The compensation follows the recalls. A backlog that also overruns the uncorrected balance gets a second compensation, as with a later correction.
- **Tests.** `WaitingDecreaseTest` and `regressions/waiting_correction_hides_overrun.py`.
