package com.valmere.escrow.cluster.importing;

import com.valmere.escrow.cluster.CommandException;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.List;
import java.util.Locale;

/**
 * The header row of a {@link CsvFile}. Names match whatever their case, spaces and punctuation.
 *
 * @param fieldIndexes the field of each of {@code columns}, or -1
 */
record CsvHeader(long lineNumber, char separator, List<String> fieldNames, List<String> columns, int[] fieldIndexes) {
    static CsvHeader matchColumns(CsvRecord record, char separator, List<String> columns) {
        List<String> fieldNames =
                record.getFields().stream().map(CsvHeader::normalizeName).toList();
        int[] fieldIndexes = columns.stream()
                .mapToInt(column -> fieldNames.indexOf(normalizeName(column)))
                .toArray();
        return new CsvHeader(record.getStartingLineNumber(), separator, fieldNames, columns, fieldIndexes);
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
        if (record.getStartingLineNumber() <= lineNumber || findValue(record, 0) < 0 || isRepeatedHeader(record)) {
            return false;
        }
        int extraIndex = findValue(record, fieldNames.size());
        if (extraIndex >= 0) {
            throw new InvalidRowException("line " + record.getStartingLineNumber() + ", column " + (extraIndex + 1)
                    + ", value \"" + record.getField(extraIndex) + "\": the header has only " + fieldNames.size()
                    + " columns. Put a value that contains '" + separator + "' in quotation marks.");
        }
        return true;
    }

    private boolean isRepeatedHeader(CsvRecord record) {
        if (record.getFieldCount() != fieldNames.size()) {
            return false;
        }
        // The last column is a number in every table, which spares data rows the comparison.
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
