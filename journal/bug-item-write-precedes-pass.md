# An item's `PUT` answered before the stores had its slices

- **Found by** a model, by reading; reproduced on real processes.
- **Symptom.** Stock was imported for a blocked item. When the unblocking `PUT` answered, a connected store's `slice_if_cut` was still 0 instead of 4, in one of
  three tries. In a cut at that moment, the store could not have sold its own goods.
- **Cause.** The write waited for the directives through its own ledger index, but the pass that it queues issues its grants at a later one.
- **Fix.** Like [`/v1/propagation`](bug-propagation-precedes-pass-directives.md), a `PUT` or an adjustment then waits once more, through the current index.
- **Cost.** At least two more queries, and on a busy chain about twice the wait, within the same 3 s.
- **Test.** `regressions/item_write_precedes_pass.py`. Without the fix, its failure depends on timing.
