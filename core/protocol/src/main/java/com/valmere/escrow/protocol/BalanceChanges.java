package com.valmere.escrow.protocol;

import java.util.List;
import java.util.Locale;

/**
 * Defines what a recorded operation does to accounts and gift cards, by the rules of the public API. The audit, the
 * statements and the day totals all derive from it.
 */
public final class BalanceChanges {
    public enum Kind {
        POINTS_EARNED(1),
        POINTS_REDEEMED(-1),
        POINTS_REVERSED(-1),
        POINTS_RESTORED(1),
        GIFT_CARD_ISSUED(1),
        GIFT_CARD_SPENT(-1),
        GIFT_CARD_REFUNDED(1),
        POINTS_GOODWILL(1),
        POINTS_EXPIRED(-1),
        POINTS_FORFEITED(-1),
        POINTS_TRANSFERRED_OUT(-1),
        POINTS_TRANSFERRED_IN(1),
        GIFT_CARD_LOADED(1),
        GIFT_CARD_TRANSFERRED_OUT(-1),
        GIFT_CARD_TRANSFERRED_IN(1);

        private final int sign;
        private final String apiName = name().toLowerCase(Locale.ROOT);

        Kind(int sign) {
            this.sign = sign;
        }

        /** Returns 1 if a positive amount raises the balance, and -1 if it lowers it. */
        public int getSign() {
            return sign;
        }

        public String getApiName() {
            return apiName;
        }
    }

    public interface Sink {
        /** The balance of {@code key} changes by {@code amount}, which is not 0, times the sign of {@code kind}. */
        void addChange(Kind kind, long key, long amount);
    }

    private BalanceChanges() {}

    public static void forEachChange(RecordedOperation recorded, Sink sink) {
        switch (recorded.request().operation()) {
            case Operation.Sale sale -> {
                addChange(sink, Kind.POINTS_EARNED, sale.accountKey(), sale.earnPoints());
                addChange(sink, Kind.POINTS_REDEEMED, sale.accountKey(), sale.redeemPoints());
                addGiftCards(sink, Kind.GIFT_CARD_SPENT, sale.giftCards());
            }
            case Operation.VoidSale _ -> {
                Operation.Sale sale = recorded.voidedSale();
                if (sale != null) {
                    addChange(sink, Kind.POINTS_REVERSED, sale.accountKey(), sale.earnPoints());
                    addChange(sink, Kind.POINTS_RESTORED, sale.accountKey(), sale.redeemPoints());
                    addGiftCards(sink, Kind.GIFT_CARD_REFUNDED, sale.giftCards());
                }
            }
            case Operation.Return saleReturn -> {
                addChange(sink, Kind.POINTS_REVERSED, saleReturn.accountKey(), saleReturn.reversePoints());
                addChange(sink, Kind.POINTS_RESTORED, saleReturn.accountKey(), saleReturn.restorePoints());
                addGiftCards(sink, Kind.GIFT_CARD_REFUNDED, saleReturn.giftCards());
            }
            case Operation.GiftCardIssue issue -> addGiftCards(sink, Kind.GIFT_CARD_ISSUED, List.of(issue.giftCard()));
            case BalanceOperation change -> addBalanceOperation(sink, change);
            case Operation.Delivery _,
                    Operation.WriteOff _,
                    Operation.Count _,
                    Operation.AccountSignup _,
                    Operation.SupplierCharge _,
                    Operation.ItemBlock _ -> {}
        }
    }

    private static void addBalanceOperation(Sink sink, BalanceOperation change) {
        long sourceKey = change.source().key();
        long targetKey = change.target().key();
        switch (change.kind()) {
            case GOODWILL -> addChange(sink, Kind.POINTS_GOODWILL, targetKey, change.amount());
            case EXPIRY -> addChange(sink, Kind.POINTS_EXPIRED, sourceKey, change.amount());
            case CLOSURE -> addChange(sink, Kind.POINTS_FORFEITED, sourceKey, change.amount());
            case TRANSFER -> {
                addChange(sink, Kind.POINTS_TRANSFERRED_OUT, sourceKey, change.amount());
                addChange(sink, Kind.POINTS_TRANSFERRED_IN, targetKey, change.amount());
            }
            case GIFT_CARD_LOAD -> addChange(sink, Kind.GIFT_CARD_LOADED, targetKey, change.amount());
            case GIFT_CARD_TRANSFER -> {
                addChange(sink, Kind.GIFT_CARD_TRANSFERRED_OUT, sourceKey, change.amount());
                addChange(sink, Kind.GIFT_CARD_TRANSFERRED_IN, targetKey, change.amount());
            }
            case ACCOUNT_BLOCK, GIFT_CARD_BLOCK -> {}
        }
    }

    private static void addGiftCards(Sink sink, Kind kind, List<Operation.GiftCardAmount> giftCards) {
        for (Operation.GiftCardAmount giftCard : giftCards) {
            addChange(sink, kind, giftCard.key(), giftCard.amount());
        }
    }

    private static void addChange(Sink sink, Kind kind, long key, long amount) {
        if (amount != 0) {
            sink.addChange(kind, key, amount);
        }
    }
}
