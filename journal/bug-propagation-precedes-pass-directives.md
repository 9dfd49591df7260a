# `/v1/propagation` returned before a due pass's grants had arrived

- **Found by** a developer, a model, when `regressions/wait_for_cut_off_import.py` failed.
- **Symptom.** After a heal, the endpoint answered 0 while the store's slice was still 0. The grant arrived within a second.
- **Cause.** It waited for the passes and directives through the request's ledger index, but a pass issues its directives at a later index.
- **Fix.** It then waits once more, through the index at which the first wait ended.
- **Cost.** Twice the queries, and on a busy chain about twice the wait, within the same timeout.
- **Related.** An item's `PUT` had [the same bug](bug-item-write-precedes-pass.md).
- **Test.** `CutOffImportWaitTest`.
