package com.valmere.escrow.protocol;

/**
 * A signed change of one stock sum of one item, which an operation's lines alone do not show.
 *
 * @param stampMs of a count's effect: the time that assigns it to a period. Otherwise 0.
 * @param isRow whether an import row has made that difference
 */
public record StockEffect(long itemKey, Kind kind, long stampMs, boolean isRow, long quantity) {
    /** Event logs and history blocks store the ordinal, so a new constant goes last. {@link KeySum} defines the sums. */
    public enum Kind {
        DRAWN,
        DELIVERED,
        /** The units of a find that is not final. They lower the book, as the rest of their sale does. */
        BOOKED_FOUND,
        OPEN_FOUND,
        FOUND_SINCE_COUNT,
        WITHDRAWN,
        COUNT_TOTAL,
        GAIN,
        LOSS,
        CLEARED,
        /** The units of earlier final finds that the record covers after a correction or a void. They lower the book. */
        COVERED_FOUND,
        /** The units in open orders at a find. They are in the store, so they cover the find as the record does. Changes no sum. */
        ORDERED,
        /** The part of {@link #CLEARED} that open orders lacked at the previous count. */
        UNFILLED,
        /** The units of a return or a void that can fill the open orders. Changes no sum. */
        FILLED,
        OPEN_UNFILLED;

        public boolean hasStamp() {
            return this == GAIN || this == LOSS || this == CLEARED || this == UNFILLED;
        }
    }

    public StockEffect(long itemKey, Kind kind, long quantity) {
        this(itemKey, kind, 0, false, quantity);
    }

    public StockEffect withQuantity(long newQuantity) {
        return new StockEffect(itemKey, kind, stampMs, isRow, newQuantity);
    }
}
