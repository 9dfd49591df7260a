# N72: `held_elsewhere` for a quantity that the chain lacks

**Found by** an independent tester, a model, on real processes.

**How it showed.** A cut-off store held the last 2 units. On a slow link, another store was refused 1 unit, and then 7, with the cause `held_elsewhere`.

**Cause.** Each copy of the first borrow was answered with a sold-out marker, whose cause holds for one unit. The store applied a late one to the sale of 7.

**Fix.** From format version 3, such a marker does not answer a sale of several units. The shard answers their borrow with a denial too, which has the balance.

**Test.** `ShortageCauseTest.aLateMarkerDoesNotDecideTheCauseOfALargerSaleThatWaits`.

**Cost.** One more directive for each such borrow.

**A related race is open.** A sale that follows a delivery ignores the denial of one earlier prefetch. If the prefetch was repeated, its second marker refuses the
sale as `exhausted`. That is the likely cause of one such refusal in 55 sales on real processes. It has [its own fix](bug-stale-denial.md).
