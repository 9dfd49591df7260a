package com.valmere.escrow.protocol;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The syntax of gift-card codes. A generated code has 20 characters of Crockford's base 32. Its last four include a letter,
 * unless it is derived with a secret from before release 0.5.0, and so must equal the code of that release.
 * {@link GiftCardHasher} tells it from a preprinted code of that form.
 */
public final class GiftCardCodes {
    public static final int CODE_LENGTH = 20;

    public static final int MAX_TEXT_LENGTH = 64;

    /** The rest of a sentence that starts with a text for which {@link #isValidCode} is false. */
    public static final String CODE_REQUIREMENT =
            "must have 8 to " + MAX_TEXT_LENGTH + " ASCII letters and digits, which spaces or hyphens may group";

    private static final int SUFFIX_LENGTH = 4;
    private static final int SUFFIX_INDEX = CODE_LENGTH - SUFFIX_LENGTH;
    static final String MASKED_SUFFIX = "*".repeat(SUFFIX_LENGTH);
    private static final String ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
    private static final Pattern BASE_32_CODE = Pattern.compile("[" + ALPHABET + "]{" + CODE_LENGTH + "}");
    private static final Pattern DIGITS = Pattern.compile("[0-9]+");
    private static final Pattern PREPRINTED_CODE = Pattern.compile("[0-9A-Z]{8,}");
    private static final Pattern SEPARATOR = Pattern.compile("[\\p{Z}\\p{Pd}\\p{Cf}]");

    private GiftCardCodes() {}

    /** Returns {@code prefix}, and then five bits from each later byte of {@code digest}, up to {@link #CODE_LENGTH}. */
    static String completeCode(String prefix, byte[] digest) {
        StringBuilder code = new StringBuilder(prefix);
        while (code.length() < CODE_LENGTH) {
            code.append(ALPHABET.charAt(Math.floorMod(digest[code.length()], ALPHABET.length())));
        }
        return code.toString();
    }

    /** Returns {@code code}, with a letter for its last character if it ends in four digits, which the history would mask. */
    static String ensureLetterInSuffix(String code) {
        return isNumeric(code.substring(SUFFIX_INDEX))
                ? code.substring(0, CODE_LENGTH - 1) + (char) ('A' + (code.charAt(CODE_LENGTH - 1) - '0') % 8)
                : code;
    }

    /** Returns {@code text} in upper case and without separators, or unchanged if that is no valid code. */
    static String removeFormatting(String text) {
        String compactText = SEPARATOR.matcher(text).replaceAll("").toUpperCase(Locale.ROOT);
        return PREPRINTED_CODE.matcher(compactText).matches() ? compactText : text;
    }

    /** Returns {@code compactText} with digits for the letters that look like them, if that has the form of a generated code. */
    static Optional<String> parseBase32Code(String compactText) {
        return Optional.of(compactText.replace('O', '0').replace('I', '1').replace('L', '1'))
                .filter(BASE_32_CODE.asMatchPredicate());
    }

    /** Returns whether a preprinted or an imported card may have the code {@code text}. */
    public static boolean isValidCode(String text) {
        return text.length() <= MAX_TEXT_LENGTH
                && PREPRINTED_CODE.matcher(removeFormatting(text)).matches();
    }

    /** Returns the last characters of {@code base32Code}, or asterisks if they or all others are digits, as in a number with a PIN. */
    static String getSuffix(String base32Code) {
        return isNumeric(base32Code.substring(0, SUFFIX_INDEX))
                ? MASKED_SUFFIX
                : maskPin(base32Code.substring(SUFFIX_INDEX));
    }

    /** Returns {@code suffix}, or asterisks if it may be a PIN. Release 0.4.0 recorded the suffix of every code. */
    public static String maskPin(String suffix) {
        return isNumeric(suffix) ? MASKED_SUFFIX : suffix;
    }

    private static boolean isNumeric(String text) {
        return DIGITS.matcher(text).matches();
    }
}
