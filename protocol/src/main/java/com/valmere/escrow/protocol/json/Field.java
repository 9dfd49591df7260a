package com.valmere.escrow.protocol.json;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The member names of request bodies. A set of fields is an {@code int} with one bit for each. */
enum Field {
    TILL,
    SEQUENCE,
    REFERENCE,
    BUSINESS_DATE,
    LINES,
    SKU,
    QUANTITY,
    UNIT_PRICE,
    ACCOUNT,
    EARN_POINTS,
    REDEEM_POINTS,
    REVERSE_POINTS,
    GIFT_CARD,
    CODE,
    AMOUNT,
    ORIGINAL,
    STORE,
    RESTOCK,
    REASON,
    SUPPLIER;

    private static final Map<String, Field> BY_NAME = new HashMap<>();

    static {
        for (Field field : values()) {
            BY_NAME.put(field.jsonName, field);
        }
    }

    final String jsonName = name().toLowerCase(Locale.ROOT);

    @SuppressWarnings("EnumOrdinal") // The bit is never stored or sent.
    final int bit = 1 << ordinal();

    static @Nullable Field findByName(String name) {
        return BY_NAME.get(name);
    }

    static int toSet(Field... fields) {
        int set = 0;
        for (Field field : fields) {
            set |= field.bit;
        }
        return set;
    }
}
