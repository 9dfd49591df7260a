# G16: a rebuilt store accepted a request that it had refused

**Found by** an independent tester, a model.

**Symptom.** A till's last sale got 409. After `store rebuild` from the three intact disks, a duplicate of it got 201.

**Cause.** A restart point expired each till's sequences only through its highest archived one, and the history has no refusals.

**Fix.** A salvage sends the highest refused sequence of each till in the stopped logs. The shards keep those beyond the history as a
merge record, and every later restart point expires them, so the duplicate gets 410. A refusal that no salvaged disk holds is gone.

**Cost.** One more scan of each stopped log. The record needs format version 3.

**Test.** `RepairCompletionTest.refusalOfAStoppedLogStaysFinalAfterEveryRebuild`.
