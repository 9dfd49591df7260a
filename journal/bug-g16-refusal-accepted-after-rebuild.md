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
