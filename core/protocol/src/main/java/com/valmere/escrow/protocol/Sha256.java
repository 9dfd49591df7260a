package com.valmere.escrow.protocol;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The hash of tokens and of file blocks. Thread-safe. */
public final class Sha256 {
    /** Looking the algorithm up takes several times as long as hashing a token. */
    private static final ThreadLocal<MessageDigest> DIGEST = ThreadLocal.withInitial(Sha256::createDigest);

    private Sha256() {}

    public static byte[] computeDigest(String text) {
        return computeDigest(text.getBytes(StandardCharsets.UTF_8));
    }

    public static byte[] computeDigest(byte[] content) {
        return DIGEST.get().digest(content);
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK provides SHA-256", e);
        }
    }
}
