# N61: an unformatted node blocks a new store

- **Found by** an independent tester, a model.
- **Symptom.** Two formatted nodes and an empty one elected no leader, although they did in 0.2.0.
- **Cause.** Since the second fix of [E5](bug-e5-formatted-replacement.md), a formatted node opened its gate only if no peer had lost its log, and an
  empty directory counted as a lost log.
- **Fix.** `PeerStatus` tells an unformatted directory from a damaged one. A formatted node opens its gate once both peers have answered
  with term 0, neither has a damaged log, and one is formatted. The third node then catches up like a replacement.
- **Tests.** `RejoinGateTest`: `newGroupStartsOnlyIfAMajorityIsFormatted`, and `formattedReplacementsStartNoGroupBesideANodeWithADamagedLog`
  for the case that must stay closed.
