# A store cannot transfer the goods that another has sold

**Found by** a tester (a model), with `transfer_of_sold_goods_is_refused.py`.

**Symptom.** Store 1 had 10 units, and store 2 sold 6. The transfer of those 6, which the manual recommends, got 409 `exhausted`.

**Cause.** An outgoing transfer needed a slice like any write-off, and the balance was 4, because the sale had already deducted the goods.

**Fix.** If the shard answers that the chain is exhausted, a transfer within the store's record borrows the whole balance, and reports the rest as an overdraft. That is
shortfall until the receiver books the delivery. No connected store holds a slice meanwhile, so nothing can be sold twice.

Advising to book the receiver's delivery first was rejected: the balance would then be too high in between.

**Tests.** `SoldGoodsTransferTest`. The simulation's model and the history checker exempt the receipt's `uncovered_lines` from the slices, and require that the record covered them.

**Cost.** As with any transfer, the goods in transit are missing from the balance, so the sender's remaining units sell only with `goods_in_hand` until the delivery is booked.
