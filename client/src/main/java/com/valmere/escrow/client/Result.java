package com.valmere.escrow.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a till knows about a write. Only {@link Unknown} can change when the request is sent again. */
public sealed interface Result {
    /**
     * Applied, and durable on two of the store's three nodes.
     *
     * @param position the operation's index in the store's history
     * @param giftCardCode the code of the card that a gift-card issue created
     * @param foundLines what a sale with goods in hand booked as found stock
     */
    record Accepted(
            int store,
            long position,
            Instant recordedAt,
            Mode mode,
            @JsonProperty("code") @Nullable String giftCardCode,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Line> foundLines)
            implements Result {
        /** Omits the code, because anyone who has it can spend the card. */
        @Override
        public String toString() {
            return "Accepted[store=" + store + ", position=" + position + ", mode=" + mode + "]";
        }
    }

    /**
     * Not applied, and never will be under this identity.
     *
     * @param code a stable reason, such as {@code insufficient_stock}
     * @param shortLines for {@code insufficient_stock}, the items that were short
     * @param cause of the first shortage; null unless the code is {@code insufficient_*} and the store is upgraded
     * @param giftCardIndex which of several gift cards was short or blocked
     */
    record Refused(
            String code,
            String detail,
            Mode mode,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<ShortLine> shortLines,
            @Nullable ShortageCause cause,
            @Nullable Integer giftCardIndex)
            implements Result {
        public Refused(
                String code, String detail, Mode mode, List<ShortLine> shortLines, @Nullable ShortageCause cause) {
            this(code, detail, mode, shortLines, cause, null);
        }
    }

    /** The store no longer has the outcome, and did not apply the request now. The hubs have its record. */
    record Expired() implements Result {}

    /** The request may or may not have been applied. Send it again with the same identity, or void a sale. */
    record Unknown(String reason) implements Result {}

    /** {@code available} is what the store could obtain. */
    record ShortLine(
            String sku,
            long requested,
            long available,
            @Nullable ShortageCause cause) {}
}
