# N78: a restore swaps the keys of two charges under a reused sequence

- **Found by** an independent tester, a model. **Open.** No fix was attempted.
- **Symptom.** A rolled-back store's till reuses a sequence for another invoice of the same supplier and amount, and both run. The
  hubs are restored from before both. After the resync and the salvage, the first invoice is `in_doubt` under a key that the supplier
  has never received. An operator who checks that key and retries pays the invoice twice. The audit passes.
- **Cause.** The plain key goes to the charge that is merged first, and the restored shard merges the two in the other order.
- **Origin.** It came with the fix of N65. That fix stays: before it, the second charge was silently dropped.
- **Test.** `known_issues/restore_swaps_charge_keys.py`, expected to fail.
