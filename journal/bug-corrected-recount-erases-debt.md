# A mistyped and corrected recount erased a debt

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** A store counted an item, and an overrun elsewhere then became a debt of 5. Within the hour, the store recounted 101 and corrected that to 1.
  The debt was gone, and the next delivery was sold although backorders owned it.
- **Cause.** Both recounts correct the first count, which precedes the debt. A correction restores a later debt from the backlogs that the shard has remembered,
  and it remembered one only if a correctable count had a gain at its merge.
- **Fix.** It also remembers a backlog that leaves a negative balance while any count is correctable.
- **Cost.** One more entry for each such store and count.
- **Test.** `regressions/corrected_recount_erases_debt.py`.
