package com.valmere.escrow.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a till asks its store to do. Amounts are in minor units. */
public sealed interface Operation {
    /** All or nothing. Start from {@link #of}. */
    record Sale(
            List<Line> lines,
            @Nullable String account,
            long earnPoints,
            long redeemPoints,
            @Nullable GiftCardPayment giftCard)
            implements Operation {
        public static Sale of(List<Line> lines) {
            return new Sale(List.copyOf(lines), null, 0, 0, null);
        }

        public Sale withPoints(String memberAccount, long earned, long redeemed) {
            return new Sale(lines, memberAccount, earned, redeemed, giftCard);
        }

        public Sale withGiftCard(String code, long amount) {
            return new Sale(lines, account, earnPoints, redeemPoints, new GiftCardPayment(code, amount));
        }
    }

    /** Undoes a sale of this store. If the sale has not arrived, it is refused when it does. */
    record VoidSale(Identity original) implements Operation {}

    /** Start from {@link #of}, which puts the goods back into stock. */
    record Return(
            List<Line> lines,
            @Nullable String account,
            long reversePoints,
            boolean restock,
            @Nullable OriginalSale original)
            implements Operation {
        public static Return of(List<Line> lines) {
            return new Return(List.copyOf(lines), null, 0, true, null);
        }

        public Return withOriginal(int store, Identity sale) {
            return new Return(
                    lines, account, reversePoints, restock, new OriginalSale(store, sale.till(), sale.sequence()));
        }

        public Return withReversedPoints(String memberAccount, long points) {
            return new Return(lines, memberAccount, points, restock, original);
        }

        public Return withoutRestock() {
            return new Return(lines, account, reversePoints, false, original);
        }
    }

    record Delivery(List<Line> lines, String reason) implements Operation {
        public static Delivery of(List<Line> lines) {
            return new Delivery(List.copyOf(lines), "delivery");
        }

        /** Books goods that are on the shelf but not in the ledger. A partitioned store refuses it. */
        public static Delivery ofFoundStock(List<Line> lines) {
            return new Delivery(List.copyOf(lines), "found");
        }
    }

    record WriteOff(List<Line> lines) implements Operation {}

    record AccountSignup(String account) implements Operation {}

    /** The receipt has the new card's code. */
    record GiftCardIssue(long amount) implements Operation {}

    record SupplierCharge(String supplier, long amount) implements Operation {}

    record GiftCardPayment(String code, long amount) {
        /** Omits the code, which is as good as money. */
        @Override
        public String toString() {
            return "GiftCardPayment[amount=" + amount + "]";
        }
    }

    record OriginalSale(int store, String till, long sequence) {}
}
