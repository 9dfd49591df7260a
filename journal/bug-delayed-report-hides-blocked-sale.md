# A delayed first report hid the sales of a blocked item

- **Found by** an independent tester, a model, with a random load.
- **Symptom.** A link failed again while an epoch's first report was in transit. In that cut an item was blocked, sold and unblocked. The
  heal delivered the old report first, and the sale was never listed as `blocked_item_sold`.
- **Cause.** `BlockedSales` forgot a store's missed blocks after any complete report, although the store had built this one before the sale.
  If the session had not expired, the report's fence also cancelled the pending block, which was the only record of it.
- **Fix.** From format version 3, the fence records the blocks that it cancels. Missed blocks are kept until a report acknowledges the fence's
  directives, which proves that the store built it after the fence.
- **Cost.** Valid sales of the unblocked item are listed too until that acknowledgement: one round trip, or the next cut if the link flaps.
- **Test.** `BlockedSalesTest`.
