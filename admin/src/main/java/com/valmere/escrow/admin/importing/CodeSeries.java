package com.valmere.escrow.admin.importing;

import com.valmere.escrow.protocol.GiftCardCodes;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Tells gift-card codes from the other text that exports put in their column: masks, and the labels of summary rows. Cards are
 * printed in series of one length, grouping and case, which a label in any language rarely matches.
 */
final class CodeSeries {
    private static final String COLUMN = "code";
    private static final Pattern MASKED_CODE = Pattern.compile("\\d*X{3,}\\d*|X{4}.*|.*X{6}.*");
    private static final Pattern WORD = Pattern.compile("(?<!\\p{Alnum})\\p{Alpha}{3,}(?!\\p{Alnum})");

    /** A label can have the form of the file's codes, or be its only row. */
    private static final Pattern LABEL = Pattern.compile("(?i)(?<!\\p{Alnum})\\p{Alpha}*"
            + "(totaa?l|summe|summary|gesamt|ergebnis|undefined|unknown|redacted)\\p{Alpha}*\\d*(?!\\p{Alnum})");

    /** {@code layout} is the code with each letter and digit replaced by 0. */
    private record Form(String layout, boolean hasUpperCase, boolean hasLowerCase) {
        static Form ofCode(String text) {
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

        boolean hasLetters() {
            return hasUpperCase || hasLowerCase;
        }
    }

    private static final class Series {
        private final CsvRow firstRow;
        private int rowCount;
        private long balance;
        private boolean hasWordInEachCode = true;

        Series(CsvRow firstRow) {
            this.firstRow = firstRow;
        }
    }

    private final Map<Form, Series> seriesByForm = new LinkedHashMap<>();
    private int rowCount;
    private long totalBalance;

    /** Throws {@link InvalidRowException} if the valid code {@code text} is by itself a mask or a label. */
    static void checkCode(CsvRow row, String text) {
        if (MASKED_CODE.matcher(GiftCardCodes.canonicalizeCode(text)).matches()) {
            throw row.createError(
                    COLUMN, "is masked. Export the whole codes, or, if this one is whole, issue its card at a till.");
        }
        if (Form.ofCode(text).hasLetters() && LABEL.matcher(text).find()) {
            throw row.createError(COLUMN, "is a label and not a code. Remove the row if it is a total or a note.");
        }
    }

    /** Adds a row that repeats no earlier one. */
    void addCard(CsvRow row, String text, long balance) {
        Series series = seriesByForm.computeIfAbsent(Form.ofCode(text), _ -> new Series(row));
        series.rowCount++;
        series.balance += balance;
        series.hasWordInEachCode =
                series.hasWordInEachCode && WORD.matcher(text).find();
        rowCount++;
        totalBalance += balance;
    }

    void finishRows(Consumer<InvalidRowException> errorHandler) {
        for (Series series : seriesByForm.values()) {
            boolean isText = series.hasWordInEachCode && 2L * series.rowCount <= rowCount;
            boolean isSum =
                    series.rowCount == 1 && rowCount > 2 && series.balance > 0 && 2 * series.balance == totalBalance;
            if (isText || isSum) {
                errorHandler.accept(series.firstRow.createError(
                        COLUMN,
                        (isText ? "has a word" : "has the sum of all other balances")
                                + ", and another form than most codes of this file. Remove the row if it is a total or"
                                + " a note, or import the cards of this form from a file of their own."));
            }
        }
    }
}
