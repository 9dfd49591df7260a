# K7: the audit passed while something was unverified

**Found by** a model's review of the journal and the documents.

**How it showed.** `escrow audit` printed `Audit passed` and exited 0 with store nodes that did not answer, and with uncertain operations.

**Cause.** Neither list entered the verdict.

**Fix.** A store node that does not answer makes the audit `incomplete`. Uncertain operations give the new verdict `uncertain`. Both exit
1. Only the destroyed disk can empty that list, so an operator who has checked it passes `--accept-uncertain`, which accepts nothing else.

**Cost and limits.** A scheduled audit fails while any store node is down, after `--timeout-s`. It still passes with a booked gap, and
without `--dir` it examines no store. It takes a count's adjustment from the ledger, so it cannot check stock records against the history.

**Changed tests.** `ArchiveTest` required exit code 0 with three dead nodes, which is this bug, and now requires 1. The history checker
passes `--accept-uncertain`: as before, it checks those balances itself.

**Tests.** `AuditVerdictTest`, and `ArchiveTest.rebuildsAStoreThatLostAllItsDisks`.
