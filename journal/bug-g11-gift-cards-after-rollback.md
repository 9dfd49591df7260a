# G11: a rollback lost a gift card, or funded two

- **Found:** by an independent tester, a model, in three scenarios.
- **Cause:** restored hubs expired the pending issue of a rolled-back store, although the lost ledger had accepted it. In the other
  two cases, the till's retry drew a new random code.
- **Fix:** at version 3, a shard decides an intent of an earlier epoch while its store replays after a restore. A store derives the
  code from the request, the gift-card secret and a random seed in its replicated state, so all branches draw one card. A shard accepts
  the issue of an existing card again if the same store created it, no rebuild has read its issue from the history, and its balance is
  still the issued amount.
- **Rejected:** a code derived from the chain's secret alone would let every store host compute the codes of all stores.
- **Cost:** one entry in the shard's record file for each card. A stolen node with its credentials reveals its store's earlier codes,
  and its future ones until the node is revoked. A till that reuses a sequence after a rollback, for another customer but with an equal
  amount and reference, gets the first customer's card if that is unused, or if the hubs have lost it too. No fix can tell that request from a retry.
- **Regression:** a model that tested the fix reached that case with a till that resumed from `GET /v1/tills`, which omitted an issue whose outcome was
  never reported. An intent now has its issue's identity, and a restart point reserves those that a shard has accepted.
- **Limits:** the branches draw two cards if the rollback crosses the upgrade to version 3, a revocation or a rebuild.
- **Tests:** `PendingIntentSalvageTest.pendingIssueOfAnUndetectedOldCopyStaysValid`, `issueThatBothBranchesAcceptedFundsOneCard` and
  `issueThatARollbackErasedFundsOneCard`, and `GiftCardSeedTest`. Expected to fail: `equalIssueUnderAReusedSequenceFundsAnotherCard`.
- **Tests of the limits,** expected to fail: `PendingIntentSalvageTest.issueRetriedAfterARollbackAcrossARebuildFundsOneCard`,
  `UpgradedChainRepairTest.issueRetriedAfterARollbackAcrossTheUpgradeFundsOneCard` and
  `GiftCardSeedTest.twoBranchesThatForkedBeforeARevocationDeriveOneCardForAnIssue`.
