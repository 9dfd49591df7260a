# An undo compensates an overrun that had ended

**Found by** the simulation's fault seed 101, after a change of timing in the heal.

**Symptom.** A connected transfer left a shortfall of 1. An upward correction of a count, which changed no balance, turned it into a second compensation for another store's old cut.

**Cause.** A backlog's entry keeps a revealed overrun that was not compensated because credits had ended it. Every later undo took that remainder for its own finding, and reopened the item's shortfall for it.

**Fix.** An undo reopens a shortfall only if it has itself raised the revealed overruns.

**Tests.** The oracle's `ended_overrun_explains_no_later_shortfall`, which had a backorder of 3 before. Seed 101 failed on that build without the fix, and passed with it.

**Still open,** by reading: an undo that takes the balance further below 0 can charge those new units to such a remainder. That is right if its mistake had ended the overrun, and the entry does not say which credit did.

**Cost.** An undo and a hub adjustment read the item's entries once more.
