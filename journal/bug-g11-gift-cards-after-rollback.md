# G11: a rollback lost a gift card, or funded two (partly fixed)

- **Found:** by an independent tester, in three scenarios.
- **Cause:** restored hubs expired the pending issue of a rolled-back store, although the lost ledger had accepted it. In the other
  two cases, the till's retry draws a new code.
- **Fix:** at version 3, a shard decides an intent of an earlier epoch while its store replays after a restore.
- **Cost and limits:** the two cases of a second card are open. A code derived from the request would make the branches agree, but
  every store host could then compute the codes of the chain, and a card that a gap has booked would be booked again by its retry.
  That was not implemented.
- **Test:** `PendingIntentSalvageTest.pendingIssueOfAnUndetectedOldCopyStaysValid`. Expected to fail:
  `issueThatBothBranchesAcceptedFundsOneCard` and `issueThatARollbackErasedFundsOneCard`.
