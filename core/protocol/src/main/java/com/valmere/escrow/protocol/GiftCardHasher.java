package com.valmere.escrow.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Derives a gift card's key from its code, with a secret that only stores have. A key has 62 bits and any text with that
 * key spends the card, so without the secret a hub's files would allow an offline search. Thread-safe.
 */
public final class GiftCardHasher {
    public static final int SECRET_SIZE_BYTES = 32;

    private static final String ALGORITHM = "HmacSHA256";

    private final SecretKeySpec secret;

    public GiftCardHasher(byte[] secret) {
        if (secret.length != SECRET_SIZE_BYTES) {
            throw new IllegalArgumentException(
                    "gift_card_secret must have " + SECRET_SIZE_BYTES + " bytes, got " + secret.length);
        }
        this.secret = new SecretKeySpec(secret, ALGORITHM);
    }

    /** Returns a hasher with a secret of zeros, for simulations and tests. */
    public static GiftCardHasher createInsecure() {
        return new GiftCardHasher(new byte[SECRET_SIZE_BYTES]);
    }

    public long computeKey(String code) {
        byte[] digest = computeMac(secret, GiftCardCodes.canonicalizeCode(code).getBytes(StandardCharsets.UTF_8));
        return Keys.ofGiftCard(ByteBuffer.wrap(digest).getLong());
    }

    /**
     * Returns the code for the issue with {@code identity} and {@code fingerprint}, which is equal on all branches of a store's
     * log. It is unpredictable without both that store's {@code seed} and the secret.
     */
    public String deriveCode(byte[] seed, Identity identity, long fingerprint) {
        String request = identity.sequence() + "/" + fingerprint + "/" + identity.till();
        return GiftCardCodes.encodeDigest(computeMac(
                new SecretKeySpec(seed, ALGORITHM), computeMac(secret, request.getBytes(StandardCharsets.UTF_8))));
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
