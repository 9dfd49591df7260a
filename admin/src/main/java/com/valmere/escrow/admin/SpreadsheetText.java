package com.valmere.escrow.admin;

import com.valmere.escrow.protocol.Identifiers;
import java.util.regex.Pattern;

/** Marks text with apostrophes so that a spreadsheet or an import keeps it unchanged, and removes those marks again. */
public final class SpreadsheetText {
    /** Text that a spreadsheet would take for a formula, also after leading white space or full-width. */
    private static final Pattern FORMULA = Pattern.compile("(?U)\\s*[=+\\-@\uFF1D\uFF0B\uFF0D\uFF20']");

    /** Text that a spreadsheet would take for a number or a date, losing leading zeros and digits beyond the 15th. */
    private static final Pattern NUMBER = Pattern.compile("\\s*[\\d.][\\d.,:/\\-\\s]*+([eE][+-]?\\d+)?");

    /** Month names in English, and the abbreviations of other western European locales. */
    private static final String MONTH =
            "(?:january|february|march|april|june|july|august|september|october|november|december"
                    + "|janv?|ene|gen|feb|f[eé]vr?|mars?|märz?|mrz|mrt|apr|avr|abr|ma[yig]|mei|jun|juin|giu|jul|juil|lug"
                    + "|aug|août|ago|sept?|set|o[cktu]t|nov|d[eéi]c|dez)";

    /** Text that a spreadsheet would take for a percentage, an amount, a date with a month name, a time or a boolean. */
    private static final Pattern FORMATTED_VALUE = Pattern.compile("(?iU)true|false|(?=\\D*+\\d)(?:"
            + "[\\d.,:/+\\-()%'’\\p{Sc}\\p{Zs}]|" + MONTH + "|(?<=\\d)[et](?=[+-]?\\d))++"
            + "(?:[ap]m|(?<= |:\\d\\d)[ap])?");

    /** The start of a formula after a separator of another locale, at which a spreadsheet may start a new cell. */
    private static final Pattern EMBEDDED_FORMULA = Pattern.compile("(?<=[;\\t])'?(?='*[\\s\"]*[=+\\-@])");

    /** An import strips a space at the end of a cell, unless an apostrophe follows it. */
    private static final Pattern TRAILING_SPACE = Pattern.compile("([\\s\\p{Z}\\p{Cf}]'*?)'?\\z");

    private SpreadsheetText() {}

    public static String protectText(String text) {
        boolean needsSuffix = TRAILING_SPACE.matcher(text).find();
        boolean needsPrefix = needsSuffix
                || FORMULA.matcher(text).lookingAt()
                || NUMBER.matcher(text).matches()
                || FORMATTED_VALUE.matcher(text).matches()
                || Identifiers.findDefect(text).isPresent();
        return (needsPrefix ? "'" : "") + EMBEDDED_FORMULA.matcher(text).replaceAll("'$0") + (needsSuffix ? "'" : "");
    }

    /** Inverts {@link #protectText}. Returns a {@code cell} that it cannot have written, such as 'Nduja, unchanged. */
    public static String unprotectText(String cell) {
        if (cell.indexOf('\'') < 0) {
            return cell;
        }
        String text =
                cell.startsWith("'") ? TRAILING_SPACE.matcher(cell.substring(1)).replaceFirst("$1") : cell;
        text = EMBEDDED_FORMULA.matcher(text).replaceAll("");
        return protectText(text).equals(cell) ? text : cell;
    }
}
