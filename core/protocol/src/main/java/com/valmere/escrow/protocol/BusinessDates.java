package com.valmere.escrow.protocol;

import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** Checks a request's {@code business_date}. The store keeps the text as sent, so it accepts the spellings that tills already use. */
public final class BusinessDates {
    private static final List<DateTimeFormatter> YEAR_FIRST_FORMATS = Stream.concat(
                    Stream.of(
                            DateTimeFormatter.ISO_DATE,
                            DateTimeFormatter.ISO_DATE_TIME,
                            DateTimeFormatter.BASIC_ISO_DATE),
                    createFormats("uuuu-M-d"))
            .toList();
    private static final List<DateTimeFormatter> YEAR_LAST_FORMATS =
            createFormats("d-M-uuuu", "M-d-uuuu", "d-M-uu", "M-d-uu").toList();

    private BusinessDates() {}

    /** Returns whether {@code text} is empty, or a day of the calendar in ISO 8601 or in a numeric national order. */
    public static boolean isValid(String text) {
        return text.isEmpty()
                || parseDate(text, YEAR_FIRST_FORMATS)
                        .or(() -> parseDate(text, YEAR_LAST_FORMATS))
                        .isPresent();
    }

    /** Returns a date that starts with its year as {@code yyyy-mm-dd}. Any other valid date is unchanged, because its order is unknown. */
    public static Optional<String> normalizeDate(String text) {
        return parseDate(text, YEAR_FIRST_FORMATS)
                .map(LocalDate::toString)
                .or(() -> parseDate(text, YEAR_LAST_FORMATS).map(_ -> text));
    }

    private static Optional<LocalDate> parseDate(String text, List<DateTimeFormatter> formats) {
        for (DateTimeFormatter format : formats) {
            try {
                return Optional.of(format.parse(text, LocalDate::from));
            } catch (DateTimeParseException _) {
                // The next format may match.
            }
        }
        return Optional.empty();
    }

    private static Stream<DateTimeFormatter> createFormats(String... patterns) {
        return Stream.of(patterns)
                .flatMap(pattern -> Stream.of(pattern, pattern.replace('-', '/'), pattern.replace('-', '.')))
                .map(pattern ->
                        DateTimeFormatter.ofPattern(pattern, Locale.ROOT).withResolverStyle(ResolverStyle.STRICT));
    }
}
