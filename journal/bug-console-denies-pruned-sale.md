# The console reported a pruned sale as never accepted

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** A look-up of a pruned sale showed "store 1 has no accepted operation with this till and sequence".
- **Cause.** Only the 404's `pruned_through` showed the pruning, and the console displays only `detail`.
- **Fix.** The detail says that the operation may be in the pruned history.
- **Test.** `CompleteReadTest` checks the detail. The tester's scenario passes in a browser.
