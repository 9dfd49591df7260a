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

## Why the rest stays open

**A reused sequence.** Take two runs in which an issue is accepted, and the store and the hubs are then rolled back to before it. In the first, the
answer was lost, and the till retries. In the second, a customer has the code, and the till sends the same bytes for another customer. The disks and
the request are equal, and so is the lost log when it is found. The first run needs the same code, and the second another one. Only the till can
separate them, by a unique `reference`.

**A retry across a new seed.** After such a rollback nothing knows the first issue, so the retry gets its code only if that is a function of what both
branches share. Cancelling one card in the salvage is no alternative, because in the second run above both customers have paid.

| The rollback crosses | Both branches share | Consequence of deriving the code from that |
|---|---|---|
| A rebuild without disks | The credentials and the hubs' data | Those two would reveal every code of the store, without its disks. |
| The upgrade | Data of version 2, which has no secret of the store's own | A node's credentials would reveal the codes. An issue by release 0.2.0 was random in any case. |
| A revocation after the issue | Only what the stolen node has | The thief could compute all future codes. |
| A revocation before the issue | Also the new credentials | None, if they had a secret for it. Release 0.2.0 rejects an unknown field in that file, so the revocation would not reach a node that is not upgraded. |

The last case is therefore fixable with a new credentials format. The others would trade a card whose code the retrying till never received for stolen cards.
Even that fix would let the stolen disk and a later copy of the credentials reveal the new codes, which now takes a later disk too.

**Failed attempt.** A prototype made the seed a function of the store's number and its revocation count, so that only the gift-card secret protected a code.
All three tests of the limits passed. It was discarded, because every store's credentials, also revoked ones, then determine the codes of all stores. In general, whoever
has the backups and the credentials from which the second branch starts can run that branch, and gets every code that it shares with the first.

**Not built.** A salvage could make both codes spend one balance. The two keys can belong to different shards, and cut-off stores hold slices of each.

## Version 4: the seed comes from the operator

The seed is no longer random. The operator's commands derive a secret from the authority's key, the store and its revocation count, and the store
takes that whenever it needs a seed. Branches that cross a rebuild, or a revocation before the issue, so share it, and both tests of those limits pass.

| Question | Choice |
|---|---|
| A field in `credentials.json`, or another file | Another file: a node of 0.3.0 rejects an unknown field, and stores upgrade one node at a time. A missing or stale file gives a random seed, as before. |
| Use the file directly, or as the replicated seed | As the seed. Direct use would make the upgrade and each authority rotation a new way to draw two cards. |
| Keep a salt at the hubs | No: it needs a protocol, and protects only against a leak of credentials without the disk beside them. |

**Cost.** `secrets.json`, or a store's credentials without its disk, now determines the codes of issues without a `client_secret`. Unlike the failed
attempt, one store's credentials reveal no other store's codes, and none after their revocation.

**What remains,** without a repository: a revocation between the issue and its retry, where the thief could compute every code that both share; and
the first rebuild of a store whose seed is from 0.3.0 or from a replaced authority. The random simulations still run without the secret.

## Both cards are named

A salvage used to count the second issue only as a reused identity. It now prints both cards, and shard 1 lists them once as a `duplicate_gift_card` discrepancy.
Both cards stay valid, and the salvage and the audit exit 0. A pair is not found if one issue is pruned, or on no surviving log.

- **Cost:** a new kind of discrepancy, and one field each in `StageSalvage` and in the salvage's response.
- **Tests:** `DuplicateGiftCardTest`. On real processes, a rollback across a revocation with two shards listed each pair once after two resyncs, and did not
  list an issue with another `reference`.

## Version 4 lost the fix

The session reset replaced the replay, and every intent of an earlier epoch expired again. `pendingIssueOfAnUndetectedOldCopyStaysValid` had been ported
to a repository, which has the decision, so no test saw that. The tester's scenario did, once it [restored an old copy](tester-scenarios.md#the-second-port).

| Option | Verdict |
|---|---|
| Decide every intent of the first backlog, as 0.3.0 did | No, by argument: the backlog repeats the intents that the store has recorded as refused, and each would fund a card. |
| Mark pending intents in the reports | No, by argument: a store prepares its reports in advance, from its log alone. |
| **A lossy reset lists the pending issues, and the shard decides them at once** | Chosen. It needs no new state, because decisions survive a reset. |

The backlog's copy of the intent then expires, and the store ignores that second decision. With a repository the first one is held, so the shard omits the expiry.

- **Not covered:** signups and preprinted cards. A store that has not reset yet may have accepted the same key, so deciding them would permit a duplicate after any
  lossy restore, to save a request only after a rollback of the store too. Release 0.3.0 chose the duplicate for signups. It is a known issue.
- **Tests:** `PendingIntentSalvageTest.pendingIssueStaysValidWhenTheHubsAreRestoredFromAnOldCopyToo` failed before the fix.
  `expiredIssueFundsNoCardWhenTheHubsAreRestoredFromAnOldCopy` fails if the reset lists decided issues too, and
  `LossyRestoreTest.heldAcceptanceOfAPendingIssueIsNotOvertakenByItsExpiry` if the expiry is sent.
