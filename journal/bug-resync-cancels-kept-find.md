# A resync cancelled a find that the lost ledger had kept

- **Found by** an independent tester, a model.
- **Symptom.** One store sells an item's last 10 units. Another sells 3 as goods in hand, and receives 20. After a restore of the hubs, the
  balance was 17, and the audit passed. A cancellation also got a second feed id.
- **Cause.** That of [N43](bug-n43-resync-changes-counted-balance.md): the find met the 10 units, because their sale was merged later.
- **Fix.** A find has a decision too, and each cancellation is a revision of the store's latest find. A resync applies exactly those
  cancellations, under their feed ids, and queues again what was still waiting.
- **Cost.** Format version 3. A find has 16 more bytes in a report, and each find and cancellation has a decision at its store.
- **Limit.** A find without a decision is evaluated as if the stores that are not yet resynced were cut off. The audit
  [names its item](bug-undecided-find.md) if that matters.
- **Test.** `regressions/resync_cancels_kept_find.py`, `RestoreKnownIssuesTest.cancelledFindKeepsItsFeedId`, and the random histories of
  `ResyncedCountTest`. Their seed 6 also showed a bug in N43's fix: a waiting decrease amended its decision at each retry.
