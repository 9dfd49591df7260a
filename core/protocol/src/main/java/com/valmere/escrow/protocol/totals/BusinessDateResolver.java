package com.valmere.escrow.protocol.totals;

import com.valmere.escrow.protocol.BusinessDates;
import com.valmere.escrow.protocol.RecordedOperation;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Assigns operations to business dates. It caches the recent ones, because parsing a date is slow. Not thread-safe. */
public final class BusinessDateResolver {
    private static final long MS_PER_DAY = 86_400_000;
    private static final int MAX_CACHED_COUNT = 1_024;

    private final Map<String, Optional<String>> dateByText = new HashMap<>();
    private long lastEpochDay = 0;
    private String lastUtcDate = LocalDate.EPOCH.toString();

    /** Returns the operation's normalized {@code business_date} or, without a valid one, the UTC date of its recorded time. */
    public String resolveDate(RecordedOperation recorded) {
        String text = recorded.request().businessDate();
        if (dateByText.size() == MAX_CACHED_COUNT) {
            dateByText.clear();
        }
        Optional<String> date =
                text == null ? Optional.empty() : dateByText.computeIfAbsent(text, BusinessDates::normalizeDate);
        return date.orElseGet(() -> formatUtcDate(recorded.recordedAtMs()));
    }

    private String formatUtcDate(long timeMs) {
        long epochDay = Math.floorDiv(timeMs, MS_PER_DAY);
        if (epochDay != lastEpochDay) {
            lastEpochDay = epochDay;
            lastUtcDate = LocalDate.ofEpochDay(epochDay).toString();
        }
        return lastUtcDate;
    }
}
