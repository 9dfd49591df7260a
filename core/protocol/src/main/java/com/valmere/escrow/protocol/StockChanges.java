package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.StockEffect.Kind;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;

/** What an accepted operation did to its store's books. */
public final class StockChanges {
    private StockChanges() {}

    /** Passes each item key and its signed change to {@code consumer}, without the differences of counts. */
    public static void forEachChange(RecordedOperation recorded, LongLongBiConsumer consumer) {
        int sign = getSign(recorded);
        if (sign != 0) {
            recorded.getLines().forEach(line -> consumer.accept(line.itemKey(), sign * line.quantity()));
            recorded.foundLines().forEach(line -> consumer.accept(line.itemKey(), line.quantity()));
            for (StockEffect effect : recorded.stock().effects()) {
                if (effect.kind() == Kind.BOOKED_FOUND) {
                    consumer.accept(effect.itemKey(), -effect.quantity());
                }
            }
        }
    }

    /** Returns the change of the book by a gain or a loss, and 0 for any other effect. */
    public static long getCountedChange(StockEffect effect) {
        return switch (effect.kind()) {
            case GAIN -> effect.quantity();
            case LOSS -> -effect.quantity();
            default -> 0;
        };
    }

    /** Returns 1 if the lines of {@code recorded} raise the books, -1 if they lower them, and otherwise 0. */
    static int getSign(RecordedOperation recorded) {
        return switch (recorded.request().operation()) {
            case Operation.Sale _, Operation.WriteOff _ -> -1;
            case Operation.VoidSale _ -> recorded.stock().voidedMovement() instanceof Operation.Delivery ? -1 : 1;
            case Operation.Delivery _ -> 1;
            case Operation.Return saleReturn -> saleReturn.restock() ? 1 : 0;
            case Operation.Count _,
                    Operation.AccountSignup _,
                    Operation.GiftCardIssue _,
                    Operation.SupplierCharge _,
                    Operation.ItemBlock _,
                    BalanceOperation _ -> 0;
        };
    }
}
