package com.valmere.escrow.protocol.block;

import com.valmere.escrow.protocol.Mode;
import java.util.List;

/** The bits of a {@link Column#FLAGS} value. */
final class Flags {
    static final int TYPE_MASK = 0b111;
    static final int SALE = 0;
    static final int VOID = 1;
    static final int RETURN = 2;
    static final int DELIVERY = 3;
    static final int WRITE_OFF = 4;
    static final int ACCOUNT_SIGNUP = 5;
    static final int GIFT_CARD_ISSUE = 6;
    static final int SUPPLIER_CHARGE = 7;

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

    private Flags() {}
}
