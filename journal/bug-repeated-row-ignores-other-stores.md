# A repeated import row met a balance without the other stores' operations

- **Found by** an independent tester, a model.
- **Symptom.** Two stores receive 80 units each after a backup, and an import sets both records to 20. After the restore and the repeated import,
  the balance was 80 for 40. With negative records, it was 130 for 170.
- **Cause.** The row's decrease stopped at a balance that lacked the deliveries, or its gain was withheld for a debt that never existed.
- **Fix.** Every row that replaces a record other than 0 has a [decision](bug-n43-resync-changes-counted-balance.md) at its store, which the
  repeated row applies. Format version 3.
- **Test.** `regressions/repeated_row_ignores_other_stores.py` and `repeated_row_withholds_gain.py`.
