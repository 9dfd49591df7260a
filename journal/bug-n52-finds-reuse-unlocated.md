# N52: finds reuse unlocated

- **Found by** an independent tester, a model.
- **Symptom.** A cut-off store sells found goods in several sales. Each find is cancelled against the same unlocated units, and
  no recount is listed.
- **Cause,** by reading. Counts.applyFind uses max(0, record) + max(0, unlocated). A cancellation lowers the already negative
  record, not unlocated, so the units count again.
- **Fix.** None yet.
- **Test.** `finds_reuse_unlocated.py`, which is expected to fail.
