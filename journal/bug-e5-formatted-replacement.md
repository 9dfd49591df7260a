# E5: a formatted replacement elected a lagging node

**Found by** an independent tester, a model, on real processes.

**Symptom.** An operator ran `host format` on a replaced disk while the leader was down. The new node voted for the lagging
follower, and 10 of 10 acknowledged sales were missing until a salvage.

**Cause.** A formatted node votes at once. Only a peer that remembered its record number could stop it.

**Fix.** A node with an empty log closes its rejoin gate when a candidate reports a commit index above 0. The last index
would not do: a first leader whose entry reached nobody would close both peers for ever. Asking the peers in `host format`
would not do either, because they were down.

**Second fix.** A candidate that has never committed, or runs 0.1.0, cannot reveal the group's history, and two such nodes cannot be
told from a new group. So `host format` now leaves the gate closed. It opens once both peers report that they are new too, or once
the node has caught up from them. The commands of a local cluster format whole groups, and still open the gate.

**Cost.** A new group starts only once all three nodes are formatted and run. If a group has only ever run on two nodes and loses
one, the third cannot take its place until that node returns or the survivor is promoted.

**Tests.** `RejoinGateTest`: `aFormattedReplacementDoesNotVoteForALaggingNode`, `aFormattedReplacementDoesNotVoteForANodeThatNeverRan`
and `separatelyFormattedNodesFormAGroupOnceAllThreeRun`.
