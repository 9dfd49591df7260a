package com.valmere.escrow.admin.importing;

import com.valmere.escrow.admin.SpreadsheetText;
import com.valmere.escrow.protocol.Identifiers;
import com.valmere.escrow.protocol.Skus;
import de.siegmar.fastcsv.reader.CsvRecord;
import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigDecimal;
import java.util.Optional;
import java.util.regex.Pattern;

/** Reads typed values from one data row. Where a value has two readings, it is rejected and never guessed. */
record CsvRow(CsvHeader header, CsvRecord record) {
    private static final int MAX_PLAIN_DIGIT_COUNT = 18;

    /** One comma or period before three digits separates thousands in one locale, and decimals in another. */
    private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("[1-9]\\d{0,2}[.,]\\d{3}");

    private static final Pattern GROUPED_NUMBER =
            Pattern.compile("[1-9]\\d{0,2}([.,'’ \\u00A0\\u202F])\\d{3}(\\1\\d{3})*((?!\\1)[.,]\\d+)?");
    private static final Pattern EXPONENT_NUMBER = Pattern.compile("\\d([.,]\\d{1,30})?[eE][+-]?\\d{1,3}");
    private static final Pattern PLAIN_NUMBER = Pattern.compile("\\d{1,30}([.,]\\d{1,30})?|[.,]\\d{1,30}");

    int getLineNumber() {
        return Math.toIntExact(record.getStartingLineNumber());
    }

    boolean hasColumn(String column) {
        return header.columns().contains(column);
    }

    /** Hashes the fields that are not imported. Rows that differ in one, such as a shelf, are not repeats. */
    int hashExtraFields() {
        int hash = 0;
        for (int index : header.extraFieldIndexes()) {
            hash = HashCommon.murmurHash3(hash) + stripSpaces(getField(index)).hashCode();
        }
        return hash;
    }

    /** Returns the value without surrounding spaces, or "" if the row is too short. */
    String getText(String column) {
        String text = stripSpaces(getField(column));
        if (text.indexOf(CsvFile.MALFORMED_INPUT_MARKER) >= 0
                && text.codePoints().anyMatch(codePoint -> codePoint == CsvFile.MALFORMED_INPUT_MARKER)) {
            throw createError(
                    column,
                    "has bytes that are not in the file's encoding. Save the file as UTF-8, or name its encoding,"
                            + " for example with --encoding windows-1252.");
        }
        return text;
    }

    /** Returns a sku or an account number. Rejects one that looks altered, unless an apostrophe marks it as text. */
    String getIdentifier(String column) {
        String cell = getText(column);
        // Other programs' exports protect leading zeros with this formula.
        boolean isFormula = cell.length() > 2 && cell.startsWith("=\"") && cell.endsWith("\"");
        String text =
                isFormula ? stripSpaces(cell.substring(2, cell.length() - 1)) : SpreadsheetText.unprotectText(cell);
        if (text.isEmpty()) {
            throw createError(column, "is empty. Fill it in, or remove the row if it is a total or a note.");
        }
        if (text.equals(cell) && text.startsWith("'")) {
            throw createError(
                    column,
                    "starts with an apostrophe that may only mark it as text. Remove it, or write it twice if it is a"
                            + " part of the value.");
        }
        Optional<String> defect = isFormula || text.equals(cell) ? Identifiers.findDefect(text) : Optional.empty();
        if (defect.isPresent()) {
            throw createError(
                    column,
                    defect.get() + ". Format the column as text and restore its values, or, if this value is right,"
                            + " put an apostrophe before it.");
        }
        return text;
    }

    String getSku(String column) {
        String sku = getIdentifier(column);
        if (sku.length() > Skus.MAX_LENGTH || sku.chars().anyMatch(Character::isISOControl)) {
            throw createError(
                    column, "must have at most " + Skus.MAX_LENGTH + " characters, and no control character.");
        }
        return sku;
    }

    long getInteger(String column, long minimum, long maximum) {
        String text = getText(column);
        if (!text.isEmpty() && text.length() <= MAX_PLAIN_DIGIT_COUNT && Skus.isAllDigits(text)) {
            long value = Long.parseLong(text);
            if (value >= minimum && value <= maximum) {
                return value;
            }
        }
        BigDecimal value = parseNumber(column, minimum, maximum);
        if (value.stripTrailingZeros().scale() > 0) {
            throw createError(column, "must be a whole number.");
        }
        return value.longValueExact();
    }

    boolean isAmbiguousNumber(String column) {
        return AMBIGUOUS_NUMBER.matcher(getText(column)).matches();
    }

    BigDecimal parseNumber(String column, long minimum, long maximum) {
        String text = getText(column);
        boolean isNegative = text.startsWith("-") || text.startsWith("−");
        BigDecimal magnitude = parseMagnitude(column, isNegative || text.startsWith("+") ? text.substring(1) : text);
        BigDecimal value = isNegative ? magnitude.negate() : magnitude;
        if (value.compareTo(BigDecimal.valueOf(minimum)) < 0 || value.compareTo(BigDecimal.valueOf(maximum)) > 0) {
            String range = "from " + minimum + " to " + maximum + ".";
            throw createError(column, isNegative ? "is negative. It must be " + range : "must be " + range);
        }
        return value;
    }

    InvalidRowException createError(String column, String reason) {
        return new InvalidRowException(getLineNumber(), column, getField(column), reason);
    }

    InvalidRowException createAmbiguityError(String column) {
        return createError(
                column,
                "is ambiguous: the mark may separate thousands or decimals. Save numbers without thousands"
                        + " separators, and with other than three decimals.");
    }

    InvalidRowException createConflictError(String column, long firstLineNumber) {
        return InvalidRowException.ofConflict(getLineNumber(), column, getField(column), firstLineNumber);
    }

    private BigDecimal parseMagnitude(String column, String text) {
        if (AMBIGUOUS_NUMBER.matcher(text).matches()) {
            throw createAmbiguityError(column);
        }
        if (EXPONENT_NUMBER.matcher(text).matches()) {
            BigDecimal value = new BigDecimal(text.replace(',', '.'));
            // A negative scale means that the text does not state the digits down to the units.
            if (value.scale() < 0) {
                throw createError(column, "is in scientific notation, which may have lost digits. Save plain digits.");
            }
            return value;
        }
        String ungrouped = GROUPED_NUMBER.matcher(text).matches()
                ? text.replace(text.replaceAll("\\d", "").substring(0, 1), "")
                : text;
        if (!PLAIN_NUMBER.matcher(ungrouped).matches()) {
            throw createError(column, "must be a number in plain digits, such as 1200.");
        }
        return new BigDecimal(ungrouped.replace(',', '.'));
    }

    private String getField(String column) {
        return getField(header.getFieldIndex(column));
    }

    private String getField(int index) {
        return index < record.getFieldCount() ? record.getField(index) : "";
    }

    /** Unlike {@link String#strip}, also removes the no-break and zero-width spaces that come with pasted text. */
    private static String stripSpaces(String text) {
        int start = 0;
        int end = text.length();
        while (start < end && isSpace(text.charAt(start))) {
            start++;
        }
        while (start < end && isSpace(text.charAt(end - 1))) {
            end--;
        }
        return text.substring(start, end);
    }

    private static boolean isSpace(char character) {
        return Character.isWhitespace(character)
                || Character.isSpaceChar(character)
                || Character.getType(character) == Character.FORMAT;
    }
}
