# N80: an import that is repeated after a second restore doubles stock and points

- **Found by** an independent tester, a model.
- **Symptom.** After a second restore from one backup, stock was 100 for 50 and points 200 for 100, and the audit passed. After one restore, a row that
  a count had corrected gave 140 for 150.
- **Cause.** `StoreState.restartFrom` dropped the records that the rows had replaced, which [G6](bug-g6-restore-order.md) relies on. The search for signups read only the current generation.
- **Fix.** A restart keeps those records, and the search reads the whole retained log. The second case ended when stores began to keep each count's decision.
- **Cost.** None beyond G6's entry for each item.
- **Test.** `regressions/repeated_import_differs.py`.
