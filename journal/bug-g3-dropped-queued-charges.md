# G3: a repair dropped queued supplier charges

**Found by** an independent tester, a model.

**Symptom.** A cut began while a signup awaited its decision, and the store queued five charges. A resync during the
recovery sent none of them, although the history had all five, and the audit passed.

**Cause.** A rebuild reads the history back to the last merged operation with the mode `connected`, because a store releases its
queue before it records one. A signup or a gift-card issue has the mode of its request, but the position of its decision. It
therefore looked like a connected operation after the cut, and the scan skipped the blocks with the charges.

**Fix.** `RebuildCommands.findFirstUnreportedIndex` ignores those two types. Every other outcome is created in the command that
logs it.

**Cost.** The scan goes back to the previous connected operation of another type.

**Test.** `RepairCompletionTest.chargeQueuedBeforeALateDecisionRuns`, for both types. Without the fix, no charge runs.
