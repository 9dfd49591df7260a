package com.valmere.escrow.admin.importing;

import com.valmere.escrow.admin.CommandException;
import de.siegmar.fastcsv.reader.CsvRecord;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The header row of a {@link CsvFile}. Names match whatever their case, spaces and punctuation, except for a
 * currency, percent or plus sign, which names another quantity.
 *
 * @param fieldIndexes the field of each of {@code columns}, or -1
 * @param extraFieldIndexes the other fields
 */
record CsvHeader(
        long lineNumber,
        char separator,
        List<String> fieldNames,
        List<String> columns,
        int[] fieldIndexes,
        int[] extraFieldIndexes) {
    private static final Pattern NUMERIC_FIELD = Pattern.compile("[\\s\"]*\\d[\\d.,\\s\"]*");
    private static final Pattern NUMBER =
            Pattern.compile("(?U)[\\s\"'=+\\-−]*[.,]?\\d[\\d.,\\s\"'’]*([eE][+-]?\\d+\"?)?");
    private static final Pattern ANY_TEXT = Pattern.compile(".*", Pattern.DOTALL);

    /** What tells a data row from other text, by column. The default is {@link #NUMBER}. */
    private static final Map<String, Pattern> VALUE_PATTERNS = Map.of(
            "sku",
            Pattern.compile("\\s*\\S.*", Pattern.DOTALL),
            "code",
            Pattern.compile("\\s*\\S.*", Pattern.DOTALL),
            "name",
            ANY_TEXT,
            "unit",
            Pattern.compile("(?iU)\\W*(each|gram)\\W*"),
            "home_store",
            ANY_TEXT,
            "is_parked",
            ANY_TEXT,
            "excess_stock",
            ANY_TEXT);

    private static final List<String> QUANTITY_COLUMNS =
            List.of("stock", "on_hand", "points", "balance", "units_per_day");
    private static final Pattern DIGITS = Pattern.compile("\\s*\\+?\\d+\\s*");
    private static final Pattern THOUSANDS_GROUP = Pattern.compile("\\d{3}(\\.\\d+)?\\s*");
    private static final Pattern CENTS_OR_THOUSANDS_GROUP = Pattern.compile("\\d\\d\\s*|" + THOUSANDS_GROUP);
    private static final Pattern SPLIT_THOUSANDS = Pattern.compile("\\W*\\d{1,3}," + THOUSANDS_GROUP);

    /** A number with a comma, or text in which only the comma is followed by a space. */
    private static final Pattern SPLIT_VALUE = Pattern.compile("\\W*\\d[\\d.]*,\\d[\\d.]*\\s*|\\S.*, \\S.*");

    static CsvHeader matchColumns(long lineNumber, List<String> fields, char separator, List<String> columns) {
        List<String> fieldNames = fields.stream().map(CsvHeader::normalizeName).toList();
        int[] fieldIndexes = columns.stream()
                .mapToInt(column -> fieldNames.indexOf(normalizeName(column)))
                .toArray();
        int[] extraFieldIndexes = IntStream.range(0, fieldNames.size())
                .filter(index -> !IntList.of(fieldIndexes).contains(index))
                .toArray();
        return new CsvHeader(lineNumber, separator, fieldNames, columns, fieldIndexes, extraFieldIndexes);
    }

    List<String> listMissingColumns() {
        return columns.stream().filter(column -> getFieldIndex(column) < 0).toList();
    }

    boolean isCloserThan(CsvHeader other) {
        return listMissingColumns().size() < other.listMissingColumns().size();
    }

    CsvHeader requireDistinctColumns(String fileName) {
        for (String column : columns) {
            if (fieldNames.lastIndexOf(normalizeName(column)) != getFieldIndex(column)) {
                throw new CommandException(fileName + ", line " + lineNumber + ": the header has the column " + column
                        + " twice. Remove or rename one.");
            }
        }
        return this;
    }

    int getFieldIndex(String column) {
        return fieldIndexes[columns.indexOf(column)];
    }

    /** Rejects a data row among the {@code lines} above the header, which would otherwise be skipped as a title. */
    void checkTitles(List<String> lines) {
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index);
            if (CsvFile.SEPARATORS.stream().anyMatch(delimiter -> hasRowValues(splitTitle(line, delimiter)))) {
                throw new InvalidRowException(
                        index + 1,
                        "1",
                        line,
                        "is a data row above the header, which is on line " + lineNumber
                                + ". Move the header to the top, or remove this line if it is a title.");
            }
        }
    }

    /** Returns false for a blank row, and for the header, which concatenated exports repeat. */
    boolean isDataRow(CsvRecord record) {
        checkQuotedLineBreaks(record);
        if (record.getStartingLineNumber() <= lineNumber || findValue(record, 0) < 0 || isRepeatedHeader(record)) {
            return false;
        }
        int extraIndex = findValue(record, fieldNames.size());
        if (extraIndex >= 0) {
            throw new InvalidRowException(
                    record.getStartingLineNumber(),
                    String.valueOf(extraIndex + 1),
                    record.getField(extraIndex),
                    "the header has only " + fieldNames.size() + " columns. Put a value that contains '" + separator
                            + "' in quotation marks.");
        }
        findSplitNumber(record, false).ifPresent(error -> {
            throw error;
        });
        return true;
    }

    /**
     * An unquoted 1,200 is two fields. If the row's last cells are empty, that shows only as more fields than the header
     * has, or as digits in an unnamed column.
     *
     * @param hasShortRows whether the file omits trailing empty cells, so that the field count shows nothing
     */
    Optional<InvalidRowException> findSplitNumber(CsvRecord record, boolean hasShortRows) {
        for (int columnIndex = 0; separator == ',' && columnIndex < fieldIndexes.length; columnIndex++) {
            int nextIndex = fieldIndexes[columnIndex] + 1;
            if (nextIndex >= Math.min(record.getFieldCount(), fieldNames.size())
                    || (record.getFieldCount() <= fieldNames.size()
                            && !fieldNames.get(nextIndex).isEmpty()
                            && !(hasShortRows && IntList.of(extraFieldIndexes).contains(nextIndex)))) {
                continue;
            }
            String column = columns.get(columnIndex);
            String value = record.getField(nextIndex - 1);
            Pattern continuation = column.equals("units_per_day")
                    ? NUMERIC_FIELD
                    : columns.contains("code") ? CENTS_OR_THOUSANDS_GROUP : THOUSANDS_GROUP;
            if (QUANTITY_COLUMNS.contains(column)
                    && DIGITS.matcher(value).matches()
                    && continuation.matcher(record.getField(nextIndex)).matches()) {
                return Optional.of(new InvalidRowException(
                        record.getStartingLineNumber(),
                        column,
                        value + separator + record.getField(nextIndex),
                        "may be one number or two fields, because "
                                + (hasShortRows
                                        ? "some rows have fewer fields than the header. Write the number without commas,"
                                                + " or give every row all of its fields."
                                        : "the row has more fields than the header names. Write the number without"
                                                + " commas, or name every column in the header.")));
            }
        }
        return separator == ',' && (hasShortRows || record.getFieldCount() > fieldNames.size())
                ? findShiftedColumns(record, hasShortRows)
                : Optional.empty();
    }

    /** Finds an unquoted comma in a name or an extra column, which moves the wrong fields into the imported columns. */
    private Optional<InvalidRowException> findShiftedColumns(CsvRecord record, boolean hasShortRows) {
        int lastIndex = Math.min(IntStream.of(fieldIndexes).max().orElseThrow(), record.getFieldCount() - 2);
        for (int index = 0; index <= lastIndex; index++) {
            if (!fieldNames.get(index).equals("name")
                    && !IntList.of(extraFieldIndexes).contains(index)) {
                continue;
            }
            String joined = record.getField(index) + separator + record.getField(index + 1);
            if (!(hasShortRows ? SPLIT_THOUSANDS : SPLIT_VALUE).matcher(joined).matches()) {
                continue;
            }
            List<String> fields = new ArrayList<>(record.getFields());
            fields.remove(index + 1);
            if (hasRowValues(fields)) {
                return Optional.of(new InvalidRowException(
                        record.getStartingLineNumber(),
                        String.valueOf(index + 1),
                        joined,
                        "may be one value or two fields. Put a value that contains ',' in quotation marks, and give"
                                + " every row the header's " + fieldNames.size() + " fields."));
            }
        }
        return Optional.empty();
    }

    /**
     * Two stray quotation marks make valid CSV, in which one value contains the rows between them. Unlike a cell that
     * wraps, such a record has several lines that could each be a row.
     */
    private void checkQuotedLineBreaks(CsvRecord record) {
        for (int index = 0; index < record.getFieldCount(); index++) {
            String value = record.getField(index);
            if (hasLineBreak(value) && value.indexOf(separator) >= 0 && countRowLikeLines(record) > 1) {
                throw new InvalidRowException(
                        record.getStartingLineNumber(),
                        String.valueOf(index + 1),
                        value,
                        "has quotation marks that enclose other rows. Close the mark on this line, and write a"
                                + " mark within a value twice.");
            }
        }
    }

    private long countRowLikeLines(CsvRecord record) {
        String delimiter = String.valueOf(separator);
        long headerCount = record.getStartingLineNumber() == lineNumber ? 1 : 0;
        return headerCount
                + record.getFields().stream()
                        // A separator in a value of one line was quoted, and must not shift the columns.
                        .map(value -> hasLineBreak(value) ? value : value.replace(separator, ' '))
                        .collect(Collectors.joining(delimiter))
                        .lines()
                        .map(line -> List.of(line.split(Pattern.quote(delimiter), -1)))
                        .filter(fields -> hasRowValues(fields)
                                || (fields.size() == fieldNames.size()
                                        && fields.stream().anyMatch(NUMERIC_FIELD.asMatchPredicate())))
                        .count();
    }

    private static boolean hasLineBreak(String value) {
        return value.indexOf('\n') >= 0 || value.indexOf('\r') >= 0;
    }

    private boolean hasRowValues(List<String> fields) {
        return columns.stream().allMatch(column -> {
            int index = getFieldIndex(column);
            return VALUE_PATTERNS
                    .getOrDefault(column, NUMBER)
                    .matcher(index < fields.size() ? fields.get(index) : "")
                    .matches();
        });
    }

    private static List<String> splitTitle(String line, char delimiter) {
        return CsvFile.parseFirstRecord(new StringReader(line), delimiter);
    }

    private boolean isRepeatedHeader(CsvRecord record) {
        if (record.getFieldCount() != fieldNames.size()) {
            return false;
        }
        // The last column is a number in every table, so data rows skip the comparison.
        String lastValue = record.getField(fieldIndexes[fieldIndexes.length - 1]);
        return !lastValue.isEmpty()
                && !Character.isDigit(lastValue.charAt(0))
                && matchColumns(lineNumber, record.getFields(), separator, columns)
                        .fieldNames
                        .equals(fieldNames);
    }

    /** Returns the first field from {@code startIndex} that is not blank, or -1. */
    private static int findValue(CsvRecord record, int startIndex) {
        for (int index = startIndex; index < record.getFieldCount(); index++) {
            if (!record.getField(index).isBlank()) {
                return index;
            }
        }
        return -1;
    }

    private static String normalizeName(String name) {
        String normalized = name.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{N}\\p{Sc}%+±]", "");
        // "Account #" is the account and "# Points" a quantity, but "Stock #" is an article number.
        boolean isIdentifier = name.matches("(?s).*\\p{L}[^\\p{L}(]*[#№]\\P{L}*")
                && QUANTITY_COLUMNS.stream().map(CsvHeader::normalizeName).anyMatch(normalized::equals);
        return isIdentifier ? normalized + "#" : normalized;
    }
}
