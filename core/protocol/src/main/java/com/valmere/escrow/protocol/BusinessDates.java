package com.valmere.escrow.protocol;

import java.time.LocalDate;
import java.time.Month;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Checks a request's {@code business_date}. The store keeps the text as sent, so it accepts the spellings that tills already use. */
public final class BusinessDates {
    private static final Pattern TIME_OF_DAY = Pattern.compile(
            "[ T,]{1,2}\\d{1,2}:\\d\\d(:\\d\\d(\\.\\d+)?)?( ?(Z|[AP]M|[+-]\\d\\d(:?\\d\\d)?))?(\\[.*])?");
    private static final Pattern NUMBER = Pattern.compile("\\d+");

    /** A day and a year, with a word before or between them, which is the month's name in some language. */
    private static final Pattern NAMED_MONTH = Pattern.compile("(?=.*\\p{L}\\D*\\d)\\D*\\d+\\D+\\d+\\D*");

    /** A spreadsheet's serial day, or a time since the epoch. */
    private static final Pattern SERIAL_NUMBER = Pattern.compile("\\d{5}|\\d{10}|\\d{13}");

    private static final List<DateTimeFormatter> ISO_FORMATS = List.of(
            DateTimeFormatter.ISO_DATE,
            DateTimeFormatter.BASIC_ISO_DATE,
            DateTimeFormatter.ISO_ORDINAL_DATE,
            DateTimeFormatter.ISO_WEEK_DATE);
    private static final List<DateTimeFormatter> YEAR_FIRST_FORMATS =
            createFormats("uuuu-M-d", "uuuuDDD", "uuuuMMddHHmmss");
    private static final List<DateTimeFormatter> OTHER_FORMATS = createFormats(
            "d-M-uuuu", "M-d-uuuu", "d-M-uu", "M-d-uu", "uu-M-d", "ddMMuuuu", "MMdduuuu", "uuMMdd", "ddMMuu", "MMdduu");

    private BusinessDates() {}

    /** Returns whether {@code text} is empty, or can be read as a day of the calendar. */
    public static boolean isValid(String text) {
        return text.isEmpty() || normalizeDate(text).isPresent();
    }

    /**
     * Returns a numeric date that starts with its four-digit year as {@code yyyy-mm-dd}. Any other valid date only loses its time of
     * day, because its order is unknown.
     */
    public static Optional<String> normalizeDate(String text) {
        String date = TIME_OF_DAY.matcher(text).replaceFirst("");
        Optional<LocalDate> isoDate = parseDate(date, ISO_FORMATS);
        if (isoDate.isPresent()) {
            return isoDate.map(LocalDate::toString);
        }
        List<String> numbers =
                NUMBER.matcher(date).results().map(MatchResult::group).toList();
        if (NAMED_MONTH.matcher(date).matches()) {
            String numericDate = numbers.getFirst() + "-" + findMonth(date).getValue() + "-" + numbers.getLast();
            return parseDate(numericDate, YEAR_FIRST_FORMATS)
                    .or(() -> parseDate(numericDate, OTHER_FORMATS))
                    .map(_ -> date);
        }
        String numericDate = String.join("-", numbers);
        if (SERIAL_NUMBER.matcher(date).matches()) {
            return Optional.of(date);
        }
        return parseDate(numericDate, YEAR_FIRST_FORMATS)
                .map(LocalDate::toString)
                .or(() -> parseDate(numericDate, OTHER_FORMATS).map(_ -> date));
    }

    /** Returns January, which has every day, unless {@code text} has an English month's name or abbreviation. */
    private static Month findMonth(String text) {
        List<String> words = List.of(text.toUpperCase(Locale.ROOT).split("\\P{L}+"));
        return Stream.of(Month.values())
                .filter(month -> words.contains(month.name())
                        || words.contains(month.name().substring(0, 3)))
                .findFirst()
                .orElse(Month.JANUARY);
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

    private static List<DateTimeFormatter> createFormats(String... patterns) {
        return Stream.of(patterns)
                .map(pattern ->
                        DateTimeFormatter.ofPattern(pattern, Locale.ROOT).withResolverStyle(ResolverStyle.STRICT))
                .toList();
    }
}
