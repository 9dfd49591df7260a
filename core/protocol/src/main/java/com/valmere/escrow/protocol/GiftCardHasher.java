package com.valmere.escrow.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Optional;
import java.util.random.RandomGenerator;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Derives a gift card's key from its code, with a secret that only stores have. A key has 62 bits and any text with that
 * key spends the card, so without the secret a hub's files would allow an offline search. Thread-safe.
 *
 * <p>The secret also has the version of its chain's codes, because neither can ever change. In version 2, a generated code ends in a MAC of its
 * random characters. Version 1, of chains from before 0.5.0, has no such check, so any code of that form counts as generated. See
 * journal/bug-distinct-codes-share-card.md.
 */
public final class GiftCardHasher {
    /** The size of a secret of version 1. A later one appends a byte with its version. */
    public static final int SECRET_SIZE_BYTES = 32;

    private static final byte CURRENT_VERSION = 2;

    /** 70 random bits exceed a key's 62. The other 30 bits make one in 10^9 preprinted codes pass as generated. */
    private static final int RANDOM_CHARACTER_COUNT = 14;

    private static final String ALGORITHM = "HmacSHA256";

    private final SecretKeySpec secret;
    private final boolean hasCheckCharacters;

    public GiftCardHasher(byte[] secret) {
        hasCheckCharacters = secret.length == SECRET_SIZE_BYTES + 1 && secret[SECRET_SIZE_BYTES] == CURRENT_VERSION;
        if (!hasCheckCharacters && secret.length != SECRET_SIZE_BYTES) {
            throw new IllegalArgumentException(
                    "gift_card_secret must have " + SECRET_SIZE_BYTES + " bytes, optionally followed by the version "
                            + CURRENT_VERSION + ", got " + secret.length + " bytes");
        }
        this.secret = new SecretKeySpec(secret, 0, SECRET_SIZE_BYTES, ALGORITHM);
    }

    /** Returns the secret of a new chain, from {@link #SECRET_SIZE_BYTES} {@code randomBytes}. */
    public static byte[] createSecret(byte[] randomBytes) {
        byte[] secret = Arrays.copyOf(randomBytes, randomBytes.length + 1);
        secret[randomBytes.length] = CURRENT_VERSION;
        return secret;
    }

    /** Returns a hasher with a secret of zeros, for simulations and tests. */
    public static GiftCardHasher createInsecure() {
        return new GiftCardHasher(createSecret(new byte[SECRET_SIZE_BYTES]));
    }

    public long computeKey(String code) {
        byte[] digest = computeMac(secret, canonicalizeCode(code).getBytes(StandardCharsets.UTF_8));
        return Keys.ofGiftCard(ByteBuffer.wrap(digest).getLong());
    }

    /**
     * Returns the code that was typed as {@code text}: in any case, or in groups. A generated code may also be typed with the letters that its
     * alphabet omits because they look like digits.
     */
    public String canonicalizeCode(String text) {
        String compactText = GiftCardCodes.removeFormatting(text);
        return findGeneratedCode(compactText).orElse(compactText);
    }

    /**
     * Returns what the history records of the code that was typed as {@code text}: its last characters if it is generated, and otherwise
     * asterisks, because a preprinted code may end in its PIN.
     */
    public String getSuffix(String text) {
        return findGeneratedCode(GiftCardCodes.removeFormatting(text))
                .map(GiftCardCodes::getSuffix)
                .orElse(GiftCardCodes.MASKED_SUFFIX);
    }

    private Optional<String> findGeneratedCode(String compactText) {
        return GiftCardCodes.parseBase32Code(compactText).filter(code -> code.equals(setCheckCharacters(code)));
    }

    private String setCheckCharacters(String code) {
        if (!hasCheckCharacters) {
            return code;
        }
        String prefix = code.substring(0, RANDOM_CHARACTER_COUNT);
        // No valid code has a space, so this MAC is no card's key.
        return GiftCardCodes.ensureLetterInSuffix(GiftCardCodes.completeCode(
                prefix, computeMac(secret, ("check " + prefix).getBytes(StandardCharsets.UTF_8))));
    }

    public String generateCode(RandomGenerator random) {
        byte[] randomBytes = new byte[GiftCardCodes.CODE_LENGTH];
        random.nextBytes(randomBytes);
        return setCheckCharacters(GiftCardCodes.ensureLetterInSuffix(GiftCardCodes.completeCode("", randomBytes)));
    }

    /**
     * Returns the code for the issue with {@code identity} and {@code fingerprint}, which is equal on all branches of a store's
     * log. It is unpredictable without both that store's {@code seed} and the secret.
     */
    public String deriveCode(byte[] seed, Identity identity, long fingerprint) {
        String request = identity.sequence() + "/" + fingerprint + "/" + identity.till();
        return setCheckCharacters(GiftCardCodes.completeCode(
                "",
                computeMac(
                        new SecretKeySpec(seed, ALGORITHM),
                        computeMac(secret, request.getBytes(StandardCharsets.UTF_8)))));
    }

    private static byte[] computeMac(SecretKeySpec key, byte[] message) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(key);
            return mac.doFinal(message);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK provides " + ALGORITHM, e);
        }
    }
}
