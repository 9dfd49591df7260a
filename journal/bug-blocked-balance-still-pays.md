# A blocked card or account still paid

An independent tester, a model, found the first three on real processes, and named the next two as leads.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The retry of a block got 201 at a cut-off store, while a connected store still accepted the card. | The replay took "backed up", or the confirmation of any later block, for "applied everywhere". | A leader replays without a hub only the blocks that it has confirmed itself. | `BalanceBlockTest.aStoreThatIsCutOffBeforeItHasConfirmedABlockConfirmsItOnlyAfterTheHeal` |
| A heal granted a whole card to a store whose payment had been refused. | The shard repeated every grant that the fence had cancelled. | It repeats a card's grant only with an unacknowledged issue. | `GiftCardTest.aHealDoesNotRepeatTheGrantForARefusedPayment` |
| A void in a cut made the points of a blocked account spendable. | Release 0.3.0 did not record that a store had used an allowance, so that store got no block. | The refund of a merged sale from before version 4 joins the pool, not the slice. | `UpgradedChainRepairTest.refundOfARedemptionFromBeforeTheUpgradeJoinsNoSlice` |
| `GET /v1/operations` showed an unconfirmed block as accepted. | Only the write waited. | The read waits too. | The first test |
| A store held an unused card for more than 30 s. | The scans were the leader's, and restarted at each election. A scan in a cut was discarded. | Every node scans, a restarted one takes all its cards as idle, and idle cards are returned at the heal. | `GiftCardTest.electionsDoNotDelayTheReturnOfAnIdleCard`, `restartsDoNotDelayTheReturnOfAnIdleCard`, `aCardThatBecameIdleInACutIsReturnedAtTheHeal` |
| A transfer from a `gift_card_key` to the same card's code got 201. | The keys were compared before the resolution. | They are compared after it too. | `BalanceBlockTest.aCardIsNotTransferredToItselfByItsKey` |

Each test failed without its fix. The tester's scenario for the first had begun to pass, because blocks now overtake a catalog, but its cause remained.

**Wrong guess:** that no card's grant needs repeating. `BorrowingTest.theIssuingStoreGetsAGiftCardWhoseGrantTheFenceCancelled` showed that an issue's does.
That test's intent lacked the identity which every store since version 3 sends, and now has it; its assertion is unchanged.

**Rejected:** sending the block of each account from before version 4 to all stores. A ledger of version 4 no longer knows which accounts those are.

**Cost:** after an election, a cut-off store answers 503 to the retry of a block until its heal. For the 7 days in which a sale of release 0.3.0 can
be refunded, its points are spendable in a cut only within the allowance. That needs format version 5.
