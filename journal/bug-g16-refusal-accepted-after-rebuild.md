# G16: a rebuilt store accepted a request that it had refused

**Found by** an independent tester, a model.

**Symptom.** A till's last sale got 409. After `store rebuild` from the three intact disks, a duplicate of it got 201.

**Cause.** A restart point expired each till's sequences only through its highest archived one, and the history has no refusals.

**Fix.** A salvage sends the highest refused sequence of each till in the stopped logs. The shards keep those beyond the history as a
merge record, and every later restart point expires them, so the duplicate gets 410. [Reports](bug-k3-retry-in-a-gap.md) name those sequences too, which covers a rebuild without disks.

**Still open.** A refusal that no report has covered, as in a cut, is gone with the store's disks. No fix is possible, since nothing outside the
store has seen it.

**Cost.** One more scan of each stopped log. The record needs format version 3.

**Tests.** `RepairCompletionTest.refusalOfAStoppedLogStaysFinalAfterEveryRebuild` and `RepairKnownIssuesTest.refusalStaysFinalAfterARebuildWithoutDisks`.
Expected to fail: `RepairKnownIssuesTest.refusalInACutStaysFinalAfterARebuildWithoutDisks`.

**Proof.** In one run, a cut-off store refuses a request, and loses its disks. In another, the till's first attempt never reaches the store, which loses its
disks at the same moment. The hubs got no message in either run, so the rebuilt store has the same state, and gets the same bytes. The second run must be
accepted, as `retryOfASaleThatNoShardHasMergedIsApplied` requires of a similar one. Only a store that gives no final answer in a cut avoids that.
