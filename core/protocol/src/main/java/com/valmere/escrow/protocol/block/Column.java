package com.valmere.escrow.protocol.block;

import com.valmere.escrow.protocol.FormatVersion;

/** The columns of a block's body, in file order. Each is a sequence of 64-bit values, in operation order. */
enum Column {
    /** One value an operation: a combination of {@link Flags}. */
    FLAGS,
    POSITION_DELTA,
    /** Zigzag-encoded, because a wall clock can go back. */
    TIME_DELTA,
    /** An index into the header's tills. */
    TILL,
    /** Zigzag-encoded, from the previous sequence of the same till. */
    SEQUENCE_DELTA,
    LINE_COUNT,
    ITEM_DICTIONARY,
    /** One value a line: an index into the item dictionary. */
    ITEM,
    /** The quantity of a line, unless the item's previous quantity in the block was large. */
    SMALL_QUANTITY,
    /** The other quantities. Weighed goods end up here, which keeps the entropy of both columns low. */
    LARGE_QUANTITY,
    /** One value for each line but the first of its item: 1 if the price differs from the item's previous price. */
    IS_PRICE_CHANGED,
    /** The unit price plus 1, for an item's first line and for each change. */
    PRICE,
    ACCOUNT_DICTIONARY,
    /** An index into the account dictionary. */
    ACCOUNT,
    EARNED_POINTS,
    /** Redeemed or reversed. */
    DEBITED_POINTS,
    /** The numbers of rare fields: gift cards, refunds, pending lines, originals and supplier charges. */
    OTHER_NUMBER,
    TEXT_LENGTH,
    /** One value a byte of UTF-8. */
    TEXT,
    /** The numbers of {@link com.valmere.escrow.protocol.StockEffectCodec}. Only a block of version 4 has this column. */
    STOCK_EFFECT;

    /** A quantity of at least this value selects {@link #LARGE_QUANTITY} for the item's next line. */
    static final long LARGE_QUANTITY_THRESHOLD = 32;

    boolean isStoredIn(int blockVersion) {
        return this != STOCK_EFFECT || blockVersion >= FormatVersion.V4;
    }
}
