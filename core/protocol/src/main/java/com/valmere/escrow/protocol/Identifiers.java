package com.valmere.escrow.protocol;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Recognizes a sku or an account number that a spreadsheet, a scanner or manual entry has altered. */
public final class Identifiers {
    private record Defect(Pattern pattern, String description) {
        Defect(String regex, String description) {
            this(Pattern.compile(regex, Pattern.DOTALL), description);
        }
    }

    private static final List<Defect> DEFECTS = List.of(
            new Defect("[\\s\\p{Z}].*|.*[\\s\\p{Z}]", "starts or ends with a space"),
            new Defect(".*\\p{Cf}.*", "contains an invisible character"),
            // "1E5" may be a real sku, but no spreadsheet writes an exponent without a sign or a fraction.
            new Defect(
                    "\\d([.,]\\d+[eE][+-]?|[eE]\\+)\\d+",
                    "is in scientific notation, so a spreadsheet has lost its digits"),
            new Defect("\\d+[.,]0+", "was formatted as a number, with decimals"),
            new Defect(
                    "[1-9]\\d{0,2}([.,'’\\p{Z}]\\d{3}){1,6}([.,]0+)?",
                    "was formatted as a number, with thousands separators"),
            new Defect(
                    "#[\\p{L}¡¿][\\p{L}/0_ .]*[!?]|#N/[ABD]|#N[AV]|#{3,}|Err:\\d{3}", "is a spreadsheet's error value"),
            new Defect(".*\\uFFFD.*", "contains U+FFFD, so a conversion of its encoding has lost a character"),
            new Defect("'\\d+|=\".*\"", "has a spreadsheet's text marker"),
            new Defect(
                    "\\][A-Za-z]\\d.+|\\(01\\)\\d{14}.*",
                    "starts with a barcode's symbology or application identifier"),
            new Defect("[\\d -]*+([xX*•][ -]?){4,20}\\d[\\d -]*", "is a masked number"),
            new Defect(
                    "(?i)(((grand|sub)[ -]?)?(totals?|totaal|totale)( g[eé]n[eé]ral)?"
                            + "|(gesamt|zwischen)(summe|ergebnis)?|sum|summe):?( \\(\\d[^)]*\\))?",
                    "is the label of a summary row, which is not data"),
            new Defect("(?!\\d+$)\\p{Nd}+", "has digits other than the ASCII 0 to 9"));

    private static final Pattern GROUP_SEPARATOR = Pattern.compile("[\\p{Z}-]");

    private Identifiers() {}

    /** Returns the rest of a sentence that starts with {@code identifier}, if that looks altered. */
    public static Optional<String> findDefect(String identifier) {
        if (Skus.isAllDigits(identifier)) {
            return Optional.empty();
        }
        for (Defect defect : DEFECTS) {
            if (defect.pattern.matcher(identifier).matches()) {
                return Optional.of(defect.description);
            }
        }
        String digits = GROUP_SEPARATOR.matcher(identifier).replaceAll("");
        // An article number such as 1234567-12345 has a valid check digit by chance, but fewer groups than a barcode.
        return identifier.length() - digits.length() >= 2 && Barcodes.isFullGtin(digits)
                ? Optional.of("is the barcode " + digits + " with spaces or hyphens, which a scanner does not send")
                : Optional.empty();
    }

    /** Returns {@code identifier} for an error message, with its defect if it has one. */
    public static String describeIdentifier(String identifier) {
        return findDefect(identifier)
                .map(defect -> '"' + identifier + "\", which " + defect)
                .orElse(identifier);
    }
}
