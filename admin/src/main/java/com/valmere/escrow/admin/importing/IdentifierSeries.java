package com.valmere.escrow.admin.importing;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells card codes and account numbers from the other text that exports put in their column: masks, and the labels of summary rows.
 * Identifiers come in series of one length, grouping and case, which a label in any language rarely matches.
 */
final class IdentifierSeries {
    private static final Pattern CERTAIN_MASK = Pattern.compile("(?i)[\\d -]*+(X[ -]?){3,64}[\\d -]*");
    private static final Pattern POSSIBLE_MASK = Pattern.compile("(?i)XXXX");

    /** At most one in 25,000 random codes has a {@link #POSSIBLE_MASK}. */
    private static final int MIN_ROWS_PER_POSSIBLE_MASK = 500;

    /** Among fewer rows, a plain number often has the sum of the others by chance. */
    private static final int MIN_ROW_COUNT_FOR_SUMS = 10;

    private static final Pattern WORD_OR_DATE = Pattern.compile(
            "(?<!\\p{Alnum})\\p{Alpha}{3,}(?!\\p{Alnum})|^\\d{4}-\\d\\d-\\d\\d|^\\d\\d-\\d\\d-\\d{4}(?!\\d)");

    /** A label can have the form of the file's codes, or be its only row. */
    private static final Pattern LABEL = Pattern.compile("(?i)(?<!\\p{Alnum})((grand|sub)?(totals?|totaal|totale)"
            + "|(gesamt|zwischen)?(summe|ergebnis)|summary|undefined|unknown|redacted)\\d*(?!\\p{Alnum})");

    /** {@code layout} is the identifier with each letter and digit replaced by 0. */
    private record Form(String layout, boolean hasUpperCase, boolean hasLowerCase) {
        static Form ofIdentifier(String text) {
            char[] layout = text.toCharArray();
            boolean hasUpperCase = false;
            boolean hasLowerCase = false;
            for (int index = 0; index < layout.length; index++) {
                hasUpperCase |= Character.isUpperCase(layout[index]);
                hasLowerCase |= Character.isLowerCase(layout[index]);
                layout[index] = Character.isLetterOrDigit(layout[index]) ? '0' : layout[index];
            }
            return new Form(new String(layout), hasUpperCase, hasLowerCase);
        }
    }

    private static final class Series {
        private final CsvRow firstRow;
        private int rowCount;
        private double value;
        private boolean isTextInEachRow = true;
        private boolean isSubtotalInEachRow = true;
        private boolean resemblesLabel;
        private int maskedRowCount;
        private @Nullable CsvRow firstMaskedRow;

        Series(CsvRow firstRow) {
            this.firstRow = firstRow;
        }
    }

    private final String column;
    private final Map<Form, Series> seriesByForm = new LinkedHashMap<>();
    private int rowCount;
    private double totalValue;

    // The last consecutive rows of one series. A sum of values can exceed a long.
    private @Nullable Series runSeries;
    private int runRowCount;
    private double runValue;

    IdentifierSeries(String column) {
        this.column = column;
    }

    /** Adds a row that repeats no earlier one. Throws {@link InvalidRowException} if {@code text} is by itself a mask or a label. */
    void addRow(CsvRow row, String text, long value) {
        Form form = Form.ofIdentifier(text);
        boolean hasLetters = form.hasUpperCase || form.hasLowerCase;
        if (hasLetters && CERTAIN_MASK.matcher(text).matches()) {
            throw createMaskError(row);
        }
        if (hasLetters && LABEL.matcher(text).find()) {
            throw row.createError(column, "is a label and not a code. Remove the row if it is a total or a note.");
        }
        Series series = seriesByForm.computeIfAbsent(form, _ -> new Series(row));
        if (series.rowCount++ == 0) {
            series.resemblesLabel = hasLetters || text.matches("9+|0*" + rowCount);
        }
        series.value += (double) value;
        series.isTextInEachRow =
                series.isTextInEachRow && WORD_OR_DATE.matcher(text).find();
        series.isSubtotalInEachRow &= runRowCount > 1 && value > 0 && (double) value == runValue;
        if (hasLetters && POSSIBLE_MASK.matcher(text).find() && series.maskedRowCount++ == 0) {
            series.firstMaskedRow = row;
        }
        if (!series.equals(runSeries)) {
            runSeries = series;
            runRowCount = 0;
            runValue = 0;
        }
        runRowCount++;
        runValue += (double) value;
        rowCount++;
        totalValue += (double) value;
    }

    void finishRows(Consumer<InvalidRowException> errorHandler) {
        for (Series series : seriesByForm.values()) {
            boolean isText = series.isTextInEachRow && 2L * series.rowCount <= rowCount;
            // Totals hold as much as all other rows, in fewer of them.
            boolean isSum = series.isSubtotalInEachRow
                    || (series.value > 0
                            && 2 * series.value == totalValue
                            && (series.rowCount == 1 ? rowCount > 2 : 10L * series.rowCount <= rowCount));
            if (series.firstMaskedRow != null && series.maskedRowCount > series.rowCount / MIN_ROWS_PER_POSSIBLE_MASK) {
                errorHandler.accept(createMaskError(series.firstMaskedRow));
            } else if (isText || (isSum && (series.resemblesLabel || rowCount >= MIN_ROW_COUNT_FOR_SUMS))) {
                errorHandler.accept(series.firstRow.createError(
                        column,
                        (isText ? "has a word or a date" : "has the sum of other rows")
                                + ", and another form than most of this column. Remove the row if it is a total or"
                                + " a note, or import the rows of this form from a file of their own."));
            }
        }
    }

    private InvalidRowException createMaskError(CsvRow row) {
        return row.createError(
                column, "is masked. Export the whole codes, or, if this one is whole, issue its card at a till.");
    }
}
