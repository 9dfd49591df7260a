package com.valmere.escrow.protocol;

import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;

/** What an accepted operation did to its store's stock records. A count sets a record, so it has no delta. */
public final class StockChanges {
    private StockChanges() {}

    /** Passes each item key and its signed change to {@code consumer}. */
    public static void forEachChange(RecordedOperation recorded, LongLongBiConsumer consumer) {
        int sign = switch (recorded.request().operation()) {
            case Operation.Sale _, Operation.WriteOff _ -> -1;
            case Operation.VoidSale _, Operation.Delivery _ -> 1;
            case Operation.Return saleReturn -> saleReturn.restock() ? 1 : 0;
            case Operation.Count _, Operation.AccountSignup _, Operation.GiftCardIssue _, Operation.SupplierCharge _ ->
                0;
        };
        if (sign != 0) {
            recorded.getLines().forEach(line -> consumer.accept(line.itemKey(), sign * line.quantity()));
            recorded.foundLines().forEach(line -> consumer.accept(line.itemKey(), line.quantity()));
        }
    }
}
