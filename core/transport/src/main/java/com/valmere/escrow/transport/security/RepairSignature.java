package com.valmere.escrow.transport.security;

import com.valmere.escrow.protocol.Sha256;
import java.util.HexFormat;

/**
 * The certificate authority's signature of a token, which adds the scope {@code repair} to it. The operator's commands send it with a
 * store's till token, so they need no further token in the nodes' files, and also reach nodes of a release that ignores the header.
 */
public final class RepairSignature {
    public static final String HEADER = "Repair-Signature";

    private RepairSignature() {}

    /** Returns the value of {@link #HEADER} for {@code token}. */
    public static String signToken(CertificateAuthority authority, String token) {
        return HexFormat.of().formatHex(authority.signText(formatText(token)));
    }

    public static boolean isValid(Authenticator authenticator, String token, String signature) {
        try {
            return authenticator.isSignedByAuthority(
                    formatText(token), HexFormat.of().parseHex(signature));
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private static String formatText(String token) {
        return "scope repair for token " + HexFormat.of().formatHex(Sha256.computeDigest(token));
    }
}
