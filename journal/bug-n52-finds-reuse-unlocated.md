# N52: finds reuse unlocated

- **Found by** an independent tester, a model.
- **Symptom.** A cut-off store sells found goods in several sales. Each find is cancelled against the same unlocated units, and
  no recount is listed.
- **Cause,** by reading. Counts.applyFind uses max(0, record) + max(0, unlocated). A cancellation lowers the already negative
  record, not unlocated, so the units count again.
- **Fix.** A find is cancelled only against the unlocated units that no store's negative record has used up.
- **Cost and limits.** Format version 3. Another store's cancellation counts only once it has been applied.
- **Test.** `StockRecordTest.eachUnlocatedUnitCancelsOneFind`, for one store and for two; `regressions/finds_reuse_unlocated.py`.
