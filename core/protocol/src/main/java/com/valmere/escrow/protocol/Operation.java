package com.valmere.escrow.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a till asks its store to do, with items, accounts and gift cards resolved to {@link Keys}. */
public sealed interface Operation
        permits Operation.Sale,
                Operation.VoidSale,
                Operation.Return,
                Operation.Delivery,
                Operation.WriteOff,
                Operation.Count,
                Operation.AccountSignup,
                Operation.GiftCardIssue,
                Operation.SupplierCharge,
                Operation.ItemBlock,
                BalanceOperation {
    /** The value of an {@code accountKey} when the request names no account. */
    long NO_ACCOUNT = 0;

    /** With {@code hasGoodsInHand}, units that the store cannot obtain are booked as found. The {@code giftCards} are distinct. */
    record Sale(
            List<Line> lines,
            long accountKey,
            long earnPoints,
            long redeemPoints,
            List<GiftCardAmount> giftCards,
            boolean hasGoodsInHand,
            Fulfillment fulfillment)
            implements Operation {
        public Sale(
                List<Line> lines,
                long accountKey,
                long earnPoints,
                long redeemPoints,
                @Nullable GiftCardAmount giftCard,
                boolean hasGoodsInHand) {
            this(
                    lines,
                    accountKey,
                    earnPoints,
                    redeemPoints,
                    giftCard == null ? List.of() : List.of(giftCard),
                    hasGoodsInHand,
                    Fulfillment.DEFAULT);
        }

        public Sale(
                List<Line> lines,
                long accountKey,
                long earnPoints,
                long redeemPoints,
                @Nullable GiftCardAmount giftCard) {
            this(lines, accountKey, earnPoints, redeemPoints, giftCard, false);
        }
    }

    /** Undoes a sale, a delivery or a write-off. */
    record VoidSale(Identity original) implements Operation {}

    /** {@code restorePoints} and {@code giftCards} refund what the original paid in those ways. */
    record Return(
            List<Line> lines,
            long accountKey,
            long reversePoints,
            boolean restock,
            @Nullable OriginalSale original,
            long restorePoints,
            List<GiftCardAmount> giftCards)
            implements Operation {
        public Return(
                List<Line> lines,
                long accountKey,
                long reversePoints,
                boolean restock,
                @Nullable OriginalSale original) {
            this(lines, accountKey, reversePoints, restock, original, 0, List.of());
        }

        public boolean hasRefund() {
            return restorePoints > 0 || !giftCards.isEmpty();
        }
    }

    /** @param original the delivery whose {@link PendingLine} this one books or restates; null in a till's request */
    record Delivery(
            List<Line> lines,
            DeliveryReason reason,
            List<PendingLine> pendingLines,
            @Nullable Identity original,
            @Nullable TransferLink link)
            implements Operation {
        public Delivery(
                List<Line> lines, DeliveryReason reason, List<PendingLine> pendingLines, @Nullable Identity original) {
            this(lines, reason, pendingLines, original, null);
        }

        public Delivery(List<Line> lines) {
            this(lines, DeliveryReason.DELIVERY);
        }

        public Delivery(List<Line> lines, DeliveryReason reason) {
            this(lines, reason, List.of(), null);
        }
    }

    record WriteOff(
            List<Line> lines,
            WriteOffReason reason,
            @Nullable TransferLink link) implements Operation {
        public WriteOff(List<Line> lines, WriteOffReason reason) {
            this(lines, reason, null);
        }

        public WriteOff(List<Line> lines) {
            this(lines, false);
        }

        public WriteOff(List<Line> lines, boolean isTransfer) {
            this(lines, isTransfer ? WriteOffReason.TRANSFER : WriteOffReason.WRITE_OFF);
        }

        public boolean isTransfer() {
            return reason == WriteOffReason.TRANSFER;
        }
    }

    /**
     * Sets the store's stock record of each line's item. The items are distinct, and a quantity may be 0.
     *
     * @param corrects the earlier count whose quantities these lines replace
     * @param infersCorrection whether the request has no {@code corrects} member, so that the one-hour rule applies
     */
    record Count(List<Line> lines, @Nullable Identity corrects, boolean infersCorrection) implements Operation {
        public Count(List<Line> lines) {
            this(lines, null, true);
        }
    }

    /** Sets or removes the store's own block of each line's item. Every quantity is 0. */
    record ItemBlock(List<Line> lines, boolean isBlocked) implements Operation {}

    record AccountSignup(long accountKey) implements Operation {}

    record GiftCardIssue(GiftCardAmount giftCard) implements Operation {}

    record SupplierCharge(String supplier, long amount) implements Operation {}

    /** {@code codeSuffix} is {@link GiftCardHasher#getSuffix}: all that history shows of it. */
    record GiftCardAmount(long key, String codeSuffix, long amount) {}

    record OriginalSale(int store, Identity identity) {}
}
