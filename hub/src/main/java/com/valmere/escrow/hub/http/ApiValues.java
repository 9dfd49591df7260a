package com.valmere.escrow.hub.http;

import com.valmere.escrow.runtime.http.Problem;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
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

    /** Returns the Unix time of an RFC 3339 {@code text}, or fails with a problem that names {@code field}. */
    public static long parseTimeMs(String field, String text) {
        try {
            long timeMs = OffsetDateTime.parse(text).toInstant().toEpochMilli();
            if (timeMs > 0) {
                return timeMs;
            }
        } catch (DateTimeParseException | ArithmeticException _) {
            // Reported below, like a time before 1970.
        }
        throw Problem.ofInvalidField(field, "must be an RFC 3339 time after 1970, such as 2026-03-01T09:30:00Z");
    }
}
