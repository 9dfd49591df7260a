# An unblock in the first seconds of a cut hid the sales of a blocked item

- **Found by** an independent tester, a model.
- **Symptom.** A store was cut off, an item was blocked, and the store sold 3 units. The item was unblocked before the shard had
  expired the session, and nothing was listed.
- **Cause.** `Catalog.recordMissedBlock` assumes that a connected session has applied the block.
- **Rejected,** by argument: recording every store with an unacknowledged block at the unblock. If only the acknowledgement is late,
  the store's next cut would list valid sales.
- **Fix.** From format version 3, a reconnecting store's merge also examines the items of the pending blocks after its report's
  `applied_directive`. A repair's fence cancels the directives before the merge, so it records those items first.
- **Cost.** Each such merge scans the session's pending directives. A repair cannot tell a lost acknowledgement from a missed block,
  and lists the sales in both cases.
- **Tests.** `BlockedItemTest.anUnblockBeforeTheSessionExpiresHidesNoSaleAndDoesNotApplyToTheNextCut` and
  `anUnblockBeforeTheSessionExpiresHidesNoSaleFromARebuild`.
