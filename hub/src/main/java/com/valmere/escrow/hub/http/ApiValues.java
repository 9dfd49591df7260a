package com.valmere.escrow.hub.http;

import java.time.Instant;
import java.util.Locale;

/** Spells the ledger's values as JSON documents do. */
public final class ApiValues {
    private ApiValues() {}

    /** Returns {@code in_doubt} for {@code STATE_IN_DOUBT} with the prefix {@code STATE_}. */
    public static String formatEnum(Enum<?> value, String prefix) {
        return value.name().substring(prefix.length()).toLowerCase(Locale.ROOT);
    }

    /** The inverse of {@link #formatEnum}, for {@code text} that is already validated. */
    public static <E extends Enum<E>> E parseEnum(Class<E> type, String prefix, String text) {
        return Enum.valueOf(type, prefix + text.toUpperCase(Locale.ROOT));
    }

    public static String formatTime(long unixTimeMs) {
        return Instant.ofEpochMilli(unixTimeMs).toString();
    }
}
