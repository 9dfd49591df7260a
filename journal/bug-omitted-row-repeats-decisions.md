# Open: a resync repeats decisions that depended on an omitted stock row

- **Found by** an independent tester, a model. Both cases came with the stored decisions on counts, which stay: they make a resync
  exact when the runbook is followed, and it was not before.
- **Symptoms.** A stock row is left out after a restore. With a corrected count, the balance is 94 instead of 59, and the audit names the
  item. With counts at two stores it is 90 instead of 60, and after a second restore the audit passes.
- **Causes, by reading.** `Counts` evaluates the first count anew, but repeats the decisions of the item's other counts. The new decision
  reaches the store without its mark as uncertain.
- **Untried.** Discarding all decisions of such an item, and storing the mark with the decision.
- **Tests.** `omitted_row_doubles_corrected_count.py` and `second_restore_hides_uncertain_count.py`, expected to fail.
