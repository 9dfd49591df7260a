package com.valmere.escrow.admin.importing;

import com.valmere.escrow.admin.CommandException;
import de.siegmar.fastcsv.reader.CsvRecord;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The header row of a {@link CsvFile}. Names match whatever their case, spaces and punctuation.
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

    static CsvHeader matchColumns(CsvRecord record, char separator, List<String> columns) {
        List<String> fieldNames =
                record.getFields().stream().map(CsvHeader::normalizeName).toList();
        int[] fieldIndexes = columns.stream()
                .mapToInt(column -> fieldNames.indexOf(normalizeName(column)))
                .toArray();
        int[] extraFieldIndexes = IntStream.range(0, fieldNames.size())
                .filter(index -> !IntList.of(fieldIndexes).contains(index))
                .toArray();
        return new CsvHeader(
                record.getStartingLineNumber(), separator, fieldNames, columns, fieldIndexes, extraFieldIndexes);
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

    /** Returns false for a title, a blank row, and the header, which concatenated exports repeat. */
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
        return true;
    }

    /**
     * Two stray quotation marks make valid CSV, in which one value contains the rows between them. Unlike a cell that
     * wraps, such a record has several lines that could each be a row.
     */
    private void checkQuotedLineBreaks(CsvRecord record) {
        for (int index = 0; index < record.getFieldCount(); index++) {
            String value = record.getField(index);
            if ((value.indexOf('\n') >= 0 || value.indexOf('\r') >= 0) && countRowLikeLines(record) > 1) {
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
        int lastFieldIndex = Arrays.stream(fieldIndexes).max().orElseThrow();
        long headerCount = record.getStartingLineNumber() == lineNumber ? 1 : 0;
        return headerCount
                + String.join(delimiter, record.getFields())
                        .lines()
                        .map(line -> List.of(line.split(Pattern.quote(delimiter), -1)))
                        .filter(fields -> fields.size() > lastFieldIndex
                                && fields.stream().anyMatch(NUMERIC_FIELD.asMatchPredicate()))
                        .count();
    }

    private boolean isRepeatedHeader(CsvRecord record) {
        if (record.getFieldCount() != fieldNames.size()) {
            return false;
        }
        // The last column is a number in every table, so data rows skip the comparison.
        String lastValue = record.getField(fieldIndexes[fieldIndexes.length - 1]);
        return !lastValue.isEmpty()
                && !Character.isDigit(lastValue.charAt(0))
                && matchColumns(record, separator, columns).fieldNames.equals(fieldNames);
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
        return name.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{N}]", "");
    }
}
