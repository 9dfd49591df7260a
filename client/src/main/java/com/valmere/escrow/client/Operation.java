package com.valmere.escrow.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.OptBoolean;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a till asks its store to do. Amounts are in minor units. {@code goodsInHand} and {@code restorePoints} are sent
 * only when set, because a store of release 0.1.0 rejects them. Jackson saves an operation with its class's name in
 * {@code @type}, which it needs only to read one back as an {@code Operation} or in a {@link Request}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "@type", requireTypeIdForSubtypes = OptBoolean.FALSE)
public sealed interface Operation {
    /** All or nothing. Start from {@link #of}. */
    record Sale(
            List<Line> lines,
            @Nullable String account,
            long earnPoints,
            long redeemPoints,
            @Nullable GiftCardPayment giftCard,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean goodsInHand,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean localOnly,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean order,
            @Nullable Identity replaces,
            @Nullable List<GiftCardPayment> giftCards)
            implements Operation {
        public Sale(
                List<Line> lines,
                @Nullable String account,
                long earnPoints,
                long redeemPoints,
                @Nullable GiftCardPayment giftCard,
                boolean goodsInHand) {
            this(lines, account, earnPoints, redeemPoints, giftCard, goodsInHand, false, false, null, null);
        }

        public Sale(
                List<Line> lines,
                @Nullable String account,
                long earnPoints,
                long redeemPoints,
                @Nullable GiftCardPayment giftCard) {
            this(lines, account, earnPoints, redeemPoints, giftCard, false);
        }

        public static Sale of(List<Line> lines) {
            return new Sale(List.copyOf(lines), null, 0, 0, null);
        }

        public Sale withPoints(String memberAccount, long earned, long redeemed) {
            return new Sale(
                    lines,
                    memberAccount,
                    earned,
                    redeemed,
                    giftCard,
                    goodsInHand,
                    localOnly,
                    order,
                    replaces,
                    giftCards);
        }

        public Sale withGiftCard(String code, long amount) {
            return new Sale(
                    lines,
                    account,
                    earnPoints,
                    redeemPoints,
                    new GiftCardPayment(code, amount),
                    goodsInHand,
                    localOnly,
                    order,
                    replaces,
                    giftCards);
        }

        /** Pays with up to 10 distinct cards, in place of {@link #withGiftCard}. */
        public Sale withGiftCards(List<GiftCardPayment> payments) {
            return new Sale(
                    lines,
                    account,
                    earnPoints,
                    redeemPoints,
                    null,
                    goodsInHand,
                    localOnly,
                    order,
                    replaces,
                    List.copyOf(payments));
        }

        /** States that the customer holds the goods, so the store books what it cannot obtain as found stock. */
        public Sale withGoodsInHand() {
            return new Sale(
                    lines, account, earnPoints, redeemPoints, giftCard, true, localOnly, order, replaces, giftCards);
        }

        /** Reserves goods of this store's own stock record, until a sale replaces the order or a void cancels it. */
        public static Sale ofOrder(List<Line> lines) {
            return new Sale(List.copyOf(lines), null, 0, 0, null, false, true, true, null, null);
        }

        /** Refuses a line that exceeds this store's stock record, even if other stores have the goods. */
        public Sale withLocalOnly() {
            return new Sale(
                    lines, account, earnPoints, redeemPoints, giftCard, goodsInHand, true, order, replaces, giftCards);
        }

        /** Voids {@code openOrder} in the same step. An order edits it, and any other sale picks it up. */
        public Sale withReplacedOrder(Identity openOrder) {
            return new Sale(
                    lines,
                    account,
                    earnPoints,
                    redeemPoints,
                    giftCard,
                    goodsInHand,
                    localOnly,
                    order,
                    openOrder,
                    giftCards);
        }
    }

    /** Undoes a sale, a delivery or a write-off of this store. If that has not arrived, it is refused when it does. */
    record VoidSale(Identity original) implements Operation {}

    /** Start from {@link #of}, which puts the goods back into stock. */
    record Return(
            List<Line> lines,
            @Nullable String account,
            long reversePoints,
            boolean restock,
            @Nullable OriginalSale original,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long restorePoints,
            @Nullable GiftCardPayment giftCard,
            @Nullable List<GiftCardPayment> giftCards)
            implements Operation {
        public Return(
                List<Line> lines,
                @Nullable String account,
                long reversePoints,
                boolean restock,
                @Nullable OriginalSale original) {
            this(lines, account, reversePoints, restock, original, 0, null);
        }

        public Return(
                List<Line> lines,
                @Nullable String account,
                long reversePoints,
                boolean restock,
                @Nullable OriginalSale original,
                long restorePoints,
                @Nullable GiftCardPayment giftCard) {
            this(lines, account, reversePoints, restock, original, restorePoints, giftCard, null);
        }

        public static Return of(List<Line> lines) {
            return new Return(List.copyOf(lines), null, 0, true, null);
        }

        public Return withOriginal(int store, Identity sale) {
            OriginalSale originalSale = new OriginalSale(store, sale.till(), sale.sequence());
            return new Return(lines, account, reversePoints, restock, originalSale, restorePoints, giftCard, giftCards);
        }

        /** Deducts points that the sale earned. */
        public Return withReversedPoints(String memberAccount, long points) {
            return new Return(lines, memberAccount, points, restock, original, restorePoints, giftCard, giftCards);
        }

        /** Refunds points that the sale redeemed. Requires {@link #withOriginal}, and the store that holds it. */
        public Return withRestoredPoints(String memberAccount, long points) {
            return new Return(lines, memberAccount, reversePoints, restock, original, points, giftCard, giftCards);
        }

        /** Refunds what the sale paid with the card. Requires {@link #withOriginal}, and the store that holds it. */
        public Return withGiftCard(String code, long amount) {
            return new Return(
                    lines,
                    account,
                    reversePoints,
                    restock,
                    original,
                    restorePoints,
                    new GiftCardPayment(code, amount),
                    giftCards);
        }

        /** Refunds several cards of the sale, in place of {@link #withGiftCard}. */
        public Return withGiftCards(List<GiftCardPayment> refunds) {
            return new Return(
                    lines, account, reversePoints, restock, original, restorePoints, null, List.copyOf(refunds));
        }

        public Return withoutRestock() {
            return new Return(lines, account, reversePoints, false, original, restorePoints, giftCard, giftCards);
        }
    }

    record Delivery(
            List<Line> lines,
            String reason,
            @Nullable Integer fromStore,
            @Nullable Identity replaces,
            @Nullable Boolean inferRebooking)
            implements Operation {
        public Delivery(List<Line> lines, String reason, @Nullable Integer fromStore) {
            this(lines, reason, fromStore, null, null);
        }

        public Delivery(List<Line> lines, String reason) {
            this(lines, reason, null);
        }

        public static Delivery of(List<Line> lines) {
            return new Delivery(List.copyOf(lines), "delivery");
        }

        /**
         * Adds stock to the ledger, whatever it has already. For a short line use {@link Sale#withGoodsInHand}, and for
         * a wrong record a {@link Count}. A partitioned store refuses it.
         */
        public static Delivery ofFoundStock(List<Line> lines) {
            return new Delivery(List.copyOf(lines), "found");
        }

        /** Receives goods that another store sent with {@link WriteOff#ofTransfer}. */
        public static Delivery ofTransfer(List<Line> lines) {
            return new Delivery(List.copyOf(lines), "transfer");
        }

        /** The request needs the reference of the sender's write-off. The hubs list any difference as a discrepancy. */
        public static Delivery ofTransfer(List<Line> lines, int fromStore) {
            return new Delivery(List.copyOf(lines), "transfer", fromStore);
        }

        /** Voids {@code mistyped}, unless that has happened, and applies at its position. Needs stores of 0.5.0. */
        public Delivery withReplaced(Identity mistyped) {
            return new Delivery(lines, reason, fromStore, mistyped, null);
        }

        /** States that it rebooks no voided operation, which answers the refusal {@code ambiguous_rebooking}. */
        public Delivery withoutRebooking() {
            return new Delivery(lines, reason, fromStore, null, false);
        }
    }

    record WriteOff(
            List<Line> lines,
            @Nullable String reason,
            @Nullable Integer toStore,
            @Nullable Identity replaces,
            @Nullable Boolean inferRebooking)
            implements Operation {
        public WriteOff(List<Line> lines, @Nullable String reason, @Nullable Integer toStore) {
            this(lines, reason, toStore, null, null);
        }

        public WriteOff(List<Line> lines, @Nullable String reason) {
            this(lines, reason, null);
        }

        public WriteOff(List<Line> lines) {
            this(lines, null);
        }

        public static WriteOff ofWaste(List<Line> lines, WasteReason reason) {
            return new WriteOff(List.copyOf(lines), reason.name().toLowerCase(Locale.ROOT));
        }

        /** Sends goods to another store. */
        public static WriteOff ofTransfer(List<Line> lines) {
            return new WriteOff(List.copyOf(lines), "transfer");
        }

        /** The request needs a reference, which pairs it with the delivery at {@code toStore}. */
        public static WriteOff ofTransfer(List<Line> lines, int toStore) {
            return new WriteOff(List.copyOf(lines), "transfer", toStore);
        }

        /** Voids {@code mistyped}, unless that has happened, and applies at its position. Needs stores of 0.5.0. */
        public WriteOff withReplaced(Identity mistyped) {
            return new WriteOff(lines, reason, toStore, mistyped, null);
        }

        /** States that it rebooks no voided operation, which answers the refusal {@code ambiguous_rebooking}. */
        public WriteOff withoutRebooking() {
            return new WriteOff(lines, reason, toStore, null, false);
        }
    }

    /**
     * Sets the store's stock records. Each quantity is the physical stock in the store, and may be 0.
     *
     * @param corrects the count whose quantities these lines replace
     * @param isNew whether the count corrects none. Without either, it corrects the item's last count if that is under an hour
     *     old, and no other operation on the item has followed it.
     */
    record Count(
            List<Line> lines,
            @Nullable Identity corrects,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isNew) implements Operation {
        public Count {
            if (isNew && corrects != null) {
                throw new IllegalArgumentException("isNew must be false when corrects is " + corrects);
            }
        }

        public Count(List<Line> lines) {
            this(lines, null, false);
        }

        public static Count ofNewCount(List<Line> lines) {
            return new Count(List.copyOf(lines), null, true);
        }

        public static Count ofCorrection(Identity mistypedCount, List<Line> lines) {
            return new Count(List.copyOf(lines), mistypedCount, false);
        }
    }

    record AccountSignup(String account) implements Operation {}

    /**
     * The receipt has the new card's code. Start from {@link #withRandomSecret}, and save the result before sending it.
     *
     * @param clientSecret keeps other holders of the till token from repeating the request to get the code
     */
    record GiftCardIssue(
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long amount,
            @Nullable String clientSecret,
            @Nullable String code,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean empty)
            implements Operation {
        public GiftCardIssue(long amount, @Nullable String clientSecret) {
            this(amount, clientSecret, null, false);
        }

        /** Activates a preprinted card. With an {@code amount} of 0, it is empty. */
        public static GiftCardIssue ofPreprintedCard(String code, long amount) {
            return new GiftCardIssue(amount, null, code, amount == 0);
        }

        /** Issues a card without a balance, which can receive that of a lost one. */
        public static GiftCardIssue ofEmptyCard() {
            return new GiftCardIssue(0, UUID.randomUUID().toString(), null, true);
        }

        /**
         * Has no secret, so that equal calls give equal requests, which a retry that is built again depends on.
         *
         * @deprecated any holder of the till token can get the card's code; use {@link #withRandomSecret}
         */
        @Deprecated(since = "0.4.0")
        @SuppressWarnings("InlineMeSuggester") // The replacement is not equivalent.
        public GiftCardIssue(long amount) {
            this(amount, null);
        }

        /** A store before release 0.4.0 rejects the secret. */
        public static GiftCardIssue withRandomSecret(long amount) {
            return new GiftCardIssue(amount, UUID.randomUUID().toString());
        }

        /** Omits the secret, because anyone who has it can get the card's code. */
        @Override
        public String toString() {
            return "GiftCardIssue[amount=" + amount + "]";
        }
    }

    /** Changes an account outside a sale. A partitioned store accepts only {@link #ofGoodwill}. */
    record PointAdjustment(
            String account,
            long points,
            String reason,
            @Nullable String toAccount) implements Operation {
        public static PointAdjustment ofGoodwill(String account, long points) {
            return new PointAdjustment(account, points, "goodwill", null);
        }

        public static PointAdjustment ofExpiry(String account, long points) {
            return new PointAdjustment(account, points, "expiry", null);
        }

        public static PointAdjustment ofTransfer(String account, long points, String toAccount) {
            return new PointAdjustment(account, points, "transfer", toAccount);
        }

        /** Debits {@code points}, which may be 0, and blocks the account. */
        public static PointAdjustment ofClosure(String account, long points) {
            return new PointAdjustment(account, points, "closure", null);
        }
    }

    /** Permanently stops redemptions. A transfer can still move the points. */
    record AccountBlock(String account) implements Operation {}

    record GiftCardLoad(String code, long amount) implements Operation {
        /** Omits the code, because anyone who has it can spend the card. */
        @Override
        public String toString() {
            return "GiftCardLoad[amount=" + amount + "]";
        }
    }

    /** Permanently stops payments. It has either the card's code or its key from the history. */
    record GiftCardBlock(@Nullable String code, @Nullable String giftCardKey) implements Operation {
        public static GiftCardBlock ofCode(String code) {
            return new GiftCardBlock(code, null);
        }

        public static GiftCardBlock ofKey(String giftCardKey) {
            return new GiftCardBlock(null, giftCardKey);
        }

        /** Returns the transfer that replaces the blocked card by that of {@code toCode}. */
        public GiftCardTransfer createTransfer(String toCode, long amount) {
            return new GiftCardTransfer(code, giftCardKey, toCode, amount);
        }

        /** Omits the code, because anyone who has it can spend the card. */
        @Override
        public String toString() {
            return "GiftCardBlock[giftCardKey=" + giftCardKey + "]";
        }
    }

    /** Either {@code code} or {@code giftCardKey} names the source. */
    record GiftCardTransfer(@Nullable String code, @Nullable String giftCardKey, String toCode, long amount)
            implements Operation {
        /** Omits the codes, because anyone who has one can spend its card. */
        @Override
        public String toString() {
            return "GiftCardTransfer[amount=" + amount + "]";
        }
    }

    /** Sets or removes this store's own block of the items. It neither lifts the hubs' block, nor is lifted with it. */
    record ItemBlock(List<String> skus, boolean blocked) implements Operation {}

    record SupplierCharge(String supplier, long amount) implements Operation {}

    record GiftCardPayment(String code, long amount) {
        /** Omits the code, because anyone who has it can spend the card. */
        @Override
        public String toString() {
            return "GiftCardPayment[amount=" + amount + "]";
        }
    }

    record OriginalSale(int store, String till, long sequence) {}
}
