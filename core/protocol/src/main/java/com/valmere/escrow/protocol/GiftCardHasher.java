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
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(secret);
            return Keys.ofGiftCard(ByteBuffer.wrap(
                            mac.doFinal(GiftCardCodes.canonicalizeCode(code).getBytes(StandardCharsets.UTF_8)))
                    .getLong());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK provides " + ALGORITHM, e);
        }
    }
}
