package com.valmere.escrow.protocol;

import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A gift-card code has 20 characters of Crockford's base 32, which is 100 random bits. Its last four include a letter. */
public final class GiftCardCodes {
    public static final int CODE_LENGTH = 20;

    public static final int MAX_TEXT_LENGTH = 64;

    /** The rest of a sentence that starts with a text for which {@link #isValidCode} is false. */
    public static final String CODE_REQUIREMENT =
            "must have 8 to " + MAX_TEXT_LENGTH + " ASCII letters and digits, which spaces or hyphens may group";

    private static final int SUFFIX_LENGTH = 4;
    private static final String ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
    private static final Pattern CODE = Pattern.compile("[" + ALPHABET + "]{" + CODE_LENGTH + "}");
    private static final String MASKED_SUFFIX = "*".repeat(SUFFIX_LENGTH);
    private static final Pattern DIGITS = Pattern.compile("[0-9]+");
    private static final Pattern PREPRINTED_CODE = Pattern.compile("[0-9A-Z]{8,}");
    private static final Pattern SEPARATOR = Pattern.compile("[\\p{Z}\\p{Pd}\\p{Cf}]");

    private GiftCardCodes() {}

    public static String generateCode(RandomGenerator random) {
        return encodeDigits(random.ints(CODE_LENGTH, 0, ALPHABET.length()));
    }

    /** Takes five bits from each of the first {@link #CODE_LENGTH} bytes of {@code digest}. */
    static String encodeDigest(byte[] digest) {
        return encodeDigits(
                IntStream.range(0, CODE_LENGTH).map(index -> Math.floorMod(digest[index], ALPHABET.length())));
    }

    private static String encodeDigits(IntStream digits) {
        StringBuilder code = new StringBuilder(CODE_LENGTH);
        digits.forEach(digit -> code.append(ALPHABET.charAt(digit)));
        if (isNumeric(code.substring(CODE_LENGTH - SUFFIX_LENGTH))) {
            code.setCharAt(CODE_LENGTH - 1, (char) ('A' + (code.charAt(CODE_LENGTH - 1) - '0') % 8));
        }
        return code.toString();
    }

    /**
     * Returns the code that was typed as {@code text}: in any case, in groups, or with the letters that the alphabet
     * omits because they look like digits. A code of another length or alphabet, as on a preprinted card, keeps those letters.
     */
    public static String canonicalizeCode(String text) {
        String compactText = SEPARATOR.matcher(text).replaceAll("").toUpperCase(Locale.ROOT);
        String code = compactText.replace('O', '0').replace('I', '1').replace('L', '1');
        if (CODE.matcher(code).matches()) {
            return code;
        }
        return PREPRINTED_CODE.matcher(compactText).matches() ? compactText : text;
    }

    /** Returns whether a preprinted or an imported card may have the code {@code text}. */
    public static boolean isValidCode(String text) {
        return text.length() <= MAX_TEXT_LENGTH
                && PREPRINTED_CODE.matcher(canonicalizeCode(text)).matches();
    }

    /**
     * Returns what the history records of the code that was typed as {@code text}: its last characters if it has the form of a generated
     * code, and otherwise asterisks, because a preprinted code may end in its PIN.
     */
    public static String getSuffix(String text) {
        String code = canonicalizeCode(text);
        int suffixIndex = CODE_LENGTH - SUFFIX_LENGTH;
        return CODE.matcher(code).matches() && !isNumeric(code.substring(0, suffixIndex))
                ? maskPin(code.substring(suffixIndex))
                : MASKED_SUFFIX;
    }

    /** Returns {@code suffix}, or asterisks if it may be a PIN. Release 0.4.0 recorded the suffix of every code. */
    public static String maskPin(String suffix) {
        return isNumeric(suffix) ? MASKED_SUFFIX : suffix;
    }

    private static boolean isNumeric(String text) {
        return DIGITS.matcher(text).matches();
    }
}
