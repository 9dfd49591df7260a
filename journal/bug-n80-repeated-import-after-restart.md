# N80: an import that is repeated after a second restore doubles stock and points

- **Found by** an independent tester, a model. **Open;** no fix was attempted.
- **Symptom.** After a second restore from one backup, stock was 100 for 50 and points 200 for 100, and the audit passed. After one restore, a row that
  a count had corrected gave 140 for 150.
- **Cause.** `StoreState.restartFrom` drops the records that the rows had replaced, which [G6](bug-g6-restore-order.md) relies on. The second case is not diagnosed.
- **Test.** `repeated_import_differs.py`, which is expected to fail.
