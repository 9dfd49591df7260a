package com.valmere.escrow.protocol.block;

import com.valmere.escrow.protocol.Mode;
import java.util.List;

/** The bits of a {@link Column#FLAGS} value. */
final class Flags {
    /** Version 1 uses every value of the lowest three bits, so the type has a fourth bit above its flags. */
    static final int TYPE_MASK = 1 << 12 | 0b111;

    static final int SALE = 0;
    static final int VOID = 1;
    static final int RETURN = 2;
    static final int DELIVERY = 3;
    static final int WRITE_OFF = 4;
    static final int ACCOUNT_SIGNUP = 5;
    static final int GIFT_CARD_ISSUE = 6;
    static final int SUPPLIER_CHARGE = 7;
    static final int COUNT = 1 << 12;

    /** Needs a block of version 4. */
    static final int BALANCE_OPERATION = 1 << 12 | 1;

    static final int ITEM_BLOCK = 1 << 12 | 2;

    /** Two bits hold an index into {@link #MODES}. */
    static final int MODE_SHIFT = 3;

    static final int MODE_MASK = 0b11;
    static final List<Mode> MODES = List.of(Mode.CONNECTED, Mode.RECOVERY, Mode.PARTITIONED);

    /** For a void, this flag and {@link #HAS_GIFT_CARD} describe the voided sale. */
    static final int HAS_ACCOUNT = 1 << 5;

    static final int HAS_GIFT_CARD = 1 << 6;
    /** A void with its voided sale, or a return with its original. */
    static final int HAS_ORIGINAL = 1 << 7;

    static final int HAS_REFERENCE = 1 << 8;
    static final int HAS_BUSINESS_DATE = 1 << 9;
    static final int IS_RESTOCKED = 1 << 10;
    static final int IS_FOUND = 1 << 11;

    /** The bits that a block of version 1 may use. */
    static final int VERSION_1_MASK = (1 << 12) - 1;

    static final int IS_TRANSFER = 1 << 13;
    static final int HAS_GOODS_IN_HAND = 1 << 14;
    static final int HAS_FOUND_LINES = 1 << 15;
    static final int HAS_REFUND = 1 << 16;
    static final int HAS_PENDING_LINES = 1 << 17;
    static final int HAS_ORIGINAL_DELIVERY = 1 << 18;

    /** Adds no column, so release 0.2.0 reads a block that has it. */
    static final int HAS_REQUEST_ID = 1 << 19;

    // The remaining flags need a block of version 4.

    static final int HAS_STOCK_EFFECTS = 1 << 20;
    static final int HAS_COUNTED_LINES = 1 << 21;
    /** For a void with one of these, the flags of a delivery or a write-off describe the voided operation. */
    static final int HAS_VOIDED_DELIVERY = 1 << 22;

    static final int HAS_VOIDED_WRITE_OFF = 1 << 23;
    static final int HAS_CORRECTS = 1 << 24;
    static final int IS_INFERENCE_DISABLED = 1 << 25;
    /** A sale, or the one that a void undid, has a fulfillment other than the default. */
    static final int HAS_FULFILLMENT = 1 << 26;
    /** With {@link #HAS_GIFT_CARD}: the number of cards precedes them. */
    static final int HAS_SEVERAL_GIFT_CARDS = 1 << 27;

    static final int HAS_WASTE_REASON = 1 << 28;
    static final int HAS_TRANSFER_LINK = 1 << 29;

    /** A rebooking, which only a store of format version 5 records. Adds no column. */
    static final int HAS_REPLACED_MOVEMENT = 1 << 30;

    /** The bits that a block of version 2 may use. */
    static final int VERSION_2_MASK = HAS_STOCK_EFFECTS - 1;

    private Flags() {}
}
