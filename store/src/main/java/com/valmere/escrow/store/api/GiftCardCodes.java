package com.valmere.escrow.store.api;

import java.util.random.RandomGenerator;

/** Generates gift-card codes: 20 characters of Crockford's base 32, which is 100 random bits. */
final class GiftCardCodes {
    private static final String ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
    private static final int CODE_LENGTH = 20;

    private GiftCardCodes() {}

    static String generateCode(RandomGenerator random) {
        StringBuilder code = new StringBuilder(CODE_LENGTH);
        random.ints(CODE_LENGTH, 0, ALPHABET.length()).forEach(digit -> code.append(ALPHABET.charAt(digit)));
        return code.toString();
    }
}
