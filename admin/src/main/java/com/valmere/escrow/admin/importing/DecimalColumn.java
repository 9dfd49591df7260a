package com.valmere.escrow.admin.importing;

import com.valmere.escrow.protocol.Limits;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads non-negative decimals. A value such as 3.125 is valid only if the file shows which mark precedes decimals. */
final class DecimalColumn implements StoreItemTable.ValueColumn {
    private static final Pattern FRACTION = Pattern.compile("\\d*([.,])\\d+");
    private static final Pattern GROUPED_FRACTION = Pattern.compile(".*\\d(\\D)\\d{3}(?!\\1)([.,])\\d+");
    private static final Pattern GROUPED_INTEGER = Pattern.compile("\\d+([.,])\\d{3}(\\1\\d{3})+");

    private final String name;
    private final Set<String> decimalMarks = new HashSet<>();
    private final Map<String, InvalidRowException> firstAmbiguityByMark = new TreeMap<>();
    private boolean isCommaSeparated;

    DecimalColumn(String name) {
        this.name = name;
    }

    /** Returns the bits of a double. */
    @Override
    public long readValue(CsvRow row) {
        Matcher fraction = FRACTION.matcher(row.getText(name));
        if (fraction.matches()) {
            String mark = fraction.group(1);
            if (row.isAmbiguousNumber(name)) {
                isCommaSeparated = row.header().separator() == ',';
                firstAmbiguityByMark.computeIfAbsent(mark, _ -> row.createAmbiguityError(name));
                return Double.doubleToLongBits(
                        Double.parseDouble(fraction.group().replace(',', '.')));
            }
            decimalMarks.add(mark);
        }
        Matcher groupedFraction = GROUPED_FRACTION.matcher(row.getText(name));
        if (groupedFraction.matches()) {
            decimalMarks.add(groupedFraction.group(2));
        }
        Matcher groupedInteger = GROUPED_INTEGER.matcher(row.getText(name));
        if (groupedInteger.matches()) {
            decimalMarks.add(groupedInteger.group(1).equals(".") ? "," : ".");
        }
        return Double.doubleToLongBits(
                row.parseNumber(name, 0, Limits.MAX_QUANTITY).doubleValue());
    }

    @Override
    public void finishRows(Consumer<InvalidRowException> errorHandler) {
        // Locales that group thousands with a period rarely separate fields with a comma.
        if (isCommaSeparated && decimalMarks.isEmpty()) {
            decimalMarks.add(".");
        }
        firstAmbiguityByMark.forEach((mark, error) -> {
            if (!decimalMarks.equals(Set.of(mark))) {
                errorHandler.accept(error);
            }
        });
    }
}
