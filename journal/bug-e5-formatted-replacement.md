# E5: a formatted replacement elected a lagging node

**Found by** an independent tester, a model, on real processes.

**Symptom.** An operator ran `host format` on a replaced disk while the leader was down. The new node voted for the lagging
follower, and 10 of 10 acknowledged sales were missing until a salvage.

**Cause.** A formatted node votes at once. Only a peer that remembered its record number could stop it.

**Fix.** A node with an empty log closes its rejoin gate when a candidate reports a commit index above 0. The last index
would not do: a first leader whose entry reached nobody would close both peers for ever. Asking the peers in `host format`
would not do either, because they were down.

**Remaining.** A candidate that has itself never committed anything, or runs 0.1.0, cannot reveal the group's history.

**Cost.** If a group has only ever run on two nodes and loses one, the third cannot take its place until that node returns
or the survivor is promoted. That state cannot be told from this bug's.

**Test.** `RejoinGateTest.aFormattedReplacementDoesNotVoteForALaggingNode`.
