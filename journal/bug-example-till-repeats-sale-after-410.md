# The example till booked a sale twice after a 410

- **Found by** an independent tester, a model.
- **Symptom.** A sale's reply was lost, and the store was rebuilt while the till retried. The ledger had the checkout under two
  sequences.
- **Cause.** The till took the 410 of any new write for a lost journal, and sent the write under a new sequence.
- **Fix.** It does so only if no attempt was unanswered. Otherwise it reports the 410, and only advances its counter.
- **Tests.** `regressions/example_till_repeats_sale_after_410.py`.
