# N43: resync changes counted balance

- **Found by** an independent tester, a model.
- **Symptom.** A store counts an empty shelf after selling goods that another store received, and the hubs are restored from
  before that. The resync merges the stores in any order, which can destroy stock. The audit passes.
- **Cause,** by reading. the resync merges each store's whole history as one final report, in any order. If the seller is first,
  the balance is temporarily negative, and `Counts.getBalanceChange` (`debtInRecords`) moves the count's gain to negative
  `unlocated`. Claims wait for all stores; counts do not. The clamp of a count's loss at 0 looks order-dependent too (not run).
- **Fix.** That of [N62](bug-n62-count-withholds-without-compensation.md): when the other stores' deliveries end the temporary overrun,
  the withheld gain is released.
- **Test.** `regressions/resync_changes_counted_balance.py`.
