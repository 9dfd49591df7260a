package com.valmere.escrow.transport.security;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** A token as a node stores it. Tokens are 256 random bits, so an unsalted hash cannot be reversed. */
public record TokenHash(TokenRole role, String sha256) {
    /** Looking the algorithm up takes several times as long as hashing a token. */
    private static final ThreadLocal<MessageDigest> DIGEST = ThreadLocal.withInitial(TokenHash::createDigest);

    public static TokenHash ofToken(TokenRole role, String token) {
        return new TokenHash(role, HexFormat.of().formatHex(computeDigest(token)));
    }

    static byte[] computeDigest(String token) {
        return DIGEST.get().digest(token.getBytes(StandardCharsets.UTF_8));
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK provides SHA-256", e);
        }
    }
}
