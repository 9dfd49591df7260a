package com.valmere.escrow.protocol;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/**
 * Changes accounts or gift cards outside a sale: {@code amount} leaves {@code source} and reaches {@code target}. A block names its
 * key in {@code source}. None can be voided.
 */
public record BalanceOperation(Kind kind, Party source, Party target, long amount) implements Operation {
    /** Commands, log records and history blocks store the codes. */
    public enum Kind {
        GOODWILL(0, OperationType.POINT_ADJUSTMENT),
        EXPIRY(1, OperationType.POINT_ADJUSTMENT),
        TRANSFER(2, OperationType.POINT_ADJUSTMENT),
        CLOSURE(3, OperationType.POINT_ADJUSTMENT),
        ACCOUNT_BLOCK(4, OperationType.ACCOUNT_BLOCK),
        GIFT_CARD_LOAD(5, OperationType.GIFT_CARD_LOAD),
        GIFT_CARD_TRANSFER(6, OperationType.GIFT_CARD_TRANSFER),
        GIFT_CARD_BLOCK(7, OperationType.GIFT_CARD_BLOCK);

        private final int code;
        private final OperationType type;

        Kind(int code, OperationType type) {
            this.code = code;
            this.type = type;
        }

        public static Optional<Kind> findByCode(long code) {
            return Arrays.stream(values()).filter(kind -> kind.code == code).findFirst();
        }

        public int getCode() {
            return code;
        }

        public OperationType getType() {
            return type;
        }

        /** Returns the {@code reason} of a point adjustment. */
        public String getApiName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * An account or a gift card. {@code codeSuffix} is empty unless the request has the card's code. If it has a {@code gift_card_key}
     * instead, {@code key} is that until a hub has resolved it, which precedes the operation's acceptance.
     */
    public record Party(long key, String codeSuffix) {
        public static final Party NONE = new Party(NO_ACCOUNT, "");

        public static Party ofKey(long key) {
            return new Party(key, "");
        }

        public boolean isNamedByPublicKey() {
            return Keys.isGiftCard(key) && codeSuffix.isEmpty();
        }

        public boolean isPresent() {
            return key != NO_ACCOUNT;
        }
    }

    /** Returns whether no sale may spend {@code source} afterwards. A block is permanent, so blocks commute and may be repeated. */
    public boolean blocksSource() {
        return kind == Kind.CLOSURE || kind == Kind.ACCOUNT_BLOCK || kind == Kind.GIFT_CARD_BLOCK;
    }

    /** Returns the party that must exist, if no borrow shows that. */
    public Party getVerifiedParty() {
        return blocksSource() ? source : target;
    }
}
