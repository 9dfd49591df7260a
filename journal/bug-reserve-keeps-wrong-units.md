# The reserve keeps refunded units, and frees awaited ones

- **Found by** an independent tester, a model: `refund_reserves_later_delivery.py`, `count_frees_delivered_backorder.py` and
  `late_correction_erases_backorder.py`.
- **Symptom.** A refund lowered the balance for good. A count between a backorder's delivery and its handover freed it, and so did a correction after 32 other counts.
- **Cause.** Every compensation counted as a backorder, only a gain from a negative record was reserved, and older counts were folded.
- **Fix.** A refund marks its units as not awaited. A store reports how far its record has been below 0. An undo replays [the signed reserve](reserve-of-sold-goods.md) from the record file.
- **Test.** `SoldGoodsTest.aRefundReservesNothing`, `aCountBeforeTheHandoverKeepsADeliveredBackorder` and `aCorrectionRestoresTheReserveAfterAnyNumberOfCounts`.
