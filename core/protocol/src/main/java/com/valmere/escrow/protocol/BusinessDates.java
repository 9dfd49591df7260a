package com.valmere.escrow.protocol;

import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Checks a request's {@code business_date}. The store keeps the text as sent, so it accepts the spellings that tills already use. */
public final class BusinessDates {
    private static final List<DateTimeFormatter> FORMATS = Stream.concat(
                    Stream.of(
                            DateTimeFormatter.ISO_DATE,
                            DateTimeFormatter.ISO_DATE_TIME,
                            DateTimeFormatter.BASIC_ISO_DATE),
                    Stream.of("uuuu-M-d", "d-M-uuuu", "M-d-uuuu", "d-M-uu", "M-d-uu")
                            .flatMap(
                                    pattern -> Stream.of(pattern, pattern.replace('-', '/'), pattern.replace('-', '.')))
                            .map(pattern -> DateTimeFormatter.ofPattern(pattern, Locale.ROOT)
                                    .withResolverStyle(ResolverStyle.STRICT)))
            .toList();

    private BusinessDates() {}

    /** Returns whether {@code text} is empty, or a day of the calendar in ISO 8601 or in a numeric national order. */
    public static boolean isValid(String text) {
        return text.isEmpty() || FORMATS.stream().anyMatch(format -> isDate(text, format));
    }

    private static boolean isDate(String text, DateTimeFormatter format) {
        try {
            format.parse(text, LocalDate::from);
            return true;
        } catch (DateTimeParseException _) {
            return false;
        }
    }
}
