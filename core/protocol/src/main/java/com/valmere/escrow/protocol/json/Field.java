package com.valmere.escrow.protocol.json;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The member names of request bodies. */
public enum Field {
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
    RESTORE_POINTS,
    GOODS_IN_HAND,
    LOCAL_ONLY,
    ORDER,
    REPLACES,
    GIFT_CARD,
    GIFT_CARDS,
    CODE,
    AMOUNT,
    ORIGINAL,
    STORE,
    STORES,
    TO_STORE,
    FROM_STORE,
    SKUS,
    RESTOCK,
    REASON,
    SUPPLIER,
    ROWS,
    NAME,
    UNIT,
    STOCK,
    POINTS,
    HOME_STORE,
    UNITS_PER_DAY,
    OVERSELL_LIMIT,
    RESET_OVERSELL_LIMIT,
    BLOCKED,
    ALLOCATION,
    FORCE,
    ROAMING_ALLOWANCE_CAP,
    RECLAIM_POLICY,
    FOUND_LIMIT,
    VERBATIM,
    STORE_MEMORY_LIMIT_BYTES,
    SHARD_MEMORY_LIMIT_BYTES,
    IS_UNIFORM,
    STATE,
    NOTE,
    AFTER,
    CORRECTS,
    INFER_CORRECTIONS,
    INFER_REBOOKING,
    TO_ACCOUNT,
    TO_CODE,
    EMPTY,
    BALANCE,
    CODE_HASH,
    GIFT_CARD_KEY,
    REVERSES,
    EFFECTIVE_AT,
    URL,
    CHAIN_ID,
    CREDENTIAL_FILE,
    CLIENT_SECRET;

    private static final Map<String, Field> BY_NAME = new HashMap<>();

    static {
        for (Field field : values()) {
            BY_NAME.put(field.jsonName, field);
        }
    }

    final String jsonName = name().toLowerCase(Locale.ROOT);

    @SuppressWarnings("EnumOrdinal") // The index is never stored or sent.
    final int index = ordinal();

    static @Nullable Field findByName(String name) {
        return BY_NAME.get(name);
    }

    /** Returns whether null is a value of this field. Otherwise it means an absent member. */
    boolean isNullable() {
        return this == OVERSELL_LIMIT || this == CORRECTS;
    }
}
