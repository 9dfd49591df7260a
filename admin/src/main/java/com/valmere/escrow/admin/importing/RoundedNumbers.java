package com.valmere.escrow.admin.importing;

import com.valmere.escrow.protocol.Skus;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Detects long identifiers that a program has read as numbers, and so has rounded. An exact identifier can look rounded, so a
 * column is rejected if more of them do than chance explains: among all of one length, or in consecutive rows.
 */
final class RoundedNumbers {
    private static final int SPREADSHEET_DIGIT_COUNT = 15;

    /** Three numbers of 16 digits that all end in 0 are below it, and so is one of 18 digits that ends in 000. */
    private static final double MAX_SHARE_LOG_PROBABILITY = Math.log(0.002);

    private static final double MAX_RUN_LOG_PROBABILITY = Math.log(1e-6);

    private enum Rounding {
        SPREADSHEET("ends in zeros after 15 digits"),
        FLOATING_POINT("is a rounded floating-point number");

        private final String symptom;

        Rounding(String symptom) {
            this.symptom = symptom;
        }
    }

    private record Group(Rounding rounding, int digitCount) {}

    private final String column;
    private final Map<Group, Sample> samples = new LinkedHashMap<>();

    RoundedNumbers(String column) {
        this.column = column;
    }

    /** Ignores a {@code paddedIdentifier} that its cell marks as text. */
    void addIdentifier(CsvRow row, String paddedIdentifier) {
        String identifier =
                paddedIdentifier.startsWith("0") ? paddedIdentifier.replaceFirst("^0+", "") : paddedIdentifier;
        int digitCount = identifier.length();
        if (digitCount <= SPREADSHEET_DIGIT_COUNT
                || !Skus.isAllDigits(identifier)
                || !Character.isDigit(row.getText(column).charAt(0))) {
            return;
        }
        getSample(Rounding.SPREADSHEET, digitCount)
                .addRow(
                        row,
                        identifier.chars().skip(SPREADSHEET_DIGIT_COUNT).allMatch(digit -> digit == '0'),
                        Math.pow(10, SPREADSHEET_DIGIT_COUNT - digitCount));
        double nearest = Double.parseDouble(identifier);
        if (Math.ulp(nearest) > 1) {
            // A program prints either the exact value of a double or its shortest digits, which differ from 17 digits
            // on.
            BigDecimal value = new BigDecimal(identifier);
            getSample(Rounding.FLOATING_POINT, digitCount)
                    .addRow(
                            row,
                            value.compareTo(new BigDecimal(nearest)) == 0
                                    || value.compareTo(BigDecimal.valueOf(nearest)) == 0,
                            Math.min(1, (digitCount > SPREADSHEET_DIGIT_COUNT + 1 ? 2 : 1) / Math.ulp(nearest)));
        }
    }

    void finishRows(Consumer<InvalidRowException> errorHandler) {
        for (Map.Entry<Group, Sample> entry : samples.entrySet()) {
            Sample sample = entry.getValue();
            if (sample.longestRunStart != null && sample.exceedsChance()) {
                errorHandler.accept(sample.longestRunStart.createError(
                        column,
                        entry.getKey().rounding.symptom + ", like " + sample.roundedCount + " of the " + sample.rowCount
                                + " values of its length, so a spreadsheet or an export has lost digits. Format the"
                                + " column as text and restore its values, or, if they are right, put an apostrophe"
                                + " before each."));
                return;
            }
        }
    }

    private Sample getSample(Rounding rounding, int digitCount) {
        return samples.computeIfAbsent(new Group(rounding, digitCount), _ -> new Sample());
    }

    private static final class Sample {
        private int rowCount;
        private int roundedCount;
        private double expectedRoundedCount;
        private double runLogProbability;
        private double longestRunLogProbability;
        private @Nullable CsvRow runStart;
        private @Nullable CsvRow longestRunStart;

        /** Adds a value that looks rounded by chance with {@code probability}. */
        void addRow(CsvRow row, boolean looksRounded, double probability) {
            rowCount++;
            expectedRoundedCount += probability;
            if (!looksRounded) {
                runStart = null;
                runLogProbability = 0;
                return;
            }
            roundedCount++;
            runStart = runStart == null ? row : runStart;
            runLogProbability += Math.log(probability);
            if (runLogProbability < longestRunLogProbability) {
                longestRunLogProbability = runLogProbability;
                longestRunStart = runStart;
            }
        }

        boolean exceedsChance() {
            // Serial numbers often start at a round one.
            if (roundedCount == 1 && rowCount > 1) {
                return false;
            }
            return longestRunLogProbability + Math.log(rowCount) < MAX_RUN_LOG_PROBABILITY
                    || (roundedCount > expectedRoundedCount
                            && computeShareLogProbability() < MAX_SHARE_LOG_PROBABILITY);
        }

        /** Returns the Chernoff bound on the probability of at least {@code roundedCount} such values. */
        private double computeShareLogProbability() {
            int exactCount = rowCount - roundedCount;
            return roundedCount * Math.log(expectedRoundedCount / roundedCount)
                    + (exactCount == 0 ? 0 : exactCount * Math.log((rowCount - expectedRoundedCount) / exactCount));
        }
    }
}
