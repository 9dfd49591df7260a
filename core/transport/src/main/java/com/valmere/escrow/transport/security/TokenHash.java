package com.valmere.escrow.transport.security;

import com.valmere.escrow.protocol.Sha256;
import java.util.HexFormat;

/** A token as a node stores it. Tokens are 256 random bits, so an unsalted hash cannot be reversed. */
public record TokenHash(TokenRole role, String sha256) {
    public static TokenHash ofToken(TokenRole role, String token) {
        return new TokenHash(role, HexFormat.of().formatHex(Sha256.computeDigest(token)));
    }
}
