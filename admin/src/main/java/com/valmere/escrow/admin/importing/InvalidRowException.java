package com.valmere.escrow.admin.importing;

/** Rejects one row of a {@link CsvFile}. The message names the line, the column and the value. */
final class InvalidRowException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int MAX_QUOTED_VALUE_LENGTH = 80;

    InvalidRowException(long lineNumber, String column, String value, String reason) {
        super(
                "line " + lineNumber + ", column " + column + ", value \"" + abbreviateValue(value) + "\": " + reason,
                null,
                false,
                false);
    }

    static InvalidRowException ofConflict(long lineNumber, String column, String value, long firstLineNumber) {
        return new InvalidRowException(
                lineNumber,
                column,
                value,
                "is also on line " + firstLineNumber + ", with other values. Keep one of the rows, or add them up.");
    }

    private static String abbreviateValue(String value) {
        String excerpt =
                value.length() > MAX_QUOTED_VALUE_LENGTH ? value.substring(0, MAX_QUOTED_VALUE_LENGTH) + "..." : value;
        return excerpt.replaceAll("\\p{Cntrl}", " ");
    }
}
