package com.valmere.escrow.transport;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.security.Authenticator;
import com.valmere.escrow.transport.security.CertificateAuthority;
import com.valmere.escrow.transport.security.CertificateSubject;
import com.valmere.escrow.transport.security.CertifiedKey;
import com.valmere.escrow.transport.security.NodeCredentials;
import com.valmere.escrow.transport.security.TokenHash;
import com.valmere.escrow.transport.security.TokenRole;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLException;

/** Credentials of one authority. Each role's token is the role's name. */
public final class TestCredentials {
    private final CertifiedKey authorityKey = CertificateAuthority.generateAuthorityKey();

    public byte[] getAuthorityCertificate() {
        return authorityKey.certificate();
    }

    /** Returns the authority as it was {@code ageYears} ago. */
    public CertificateAuthority createAuthority(int ageYears) {
        return new CertificateAuthority(
                authorityKey, InstantSource.offset(InstantSource.system(), Duration.ofDays(-365L * ageYears)));
    }

    public CertifiedKey issueKey(NodeId node, int ageYears) {
        return createAuthority(ageYears).issueNodeKey(new CertificateSubject(node, 0), Address.LOOPBACK_HOST);
    }

    public Authenticator createAuthenticator(NodeId node) {
        return createAuthenticator(node, List.of(authorityKey.certificate()), Map.of());
    }

    public Authenticator createAuthenticator(
            NodeId node, List<byte[]> authorities, Map<NodeId, Integer> minGenerations) {
        return createAuthenticator(node, issueKey(node, 0), authorities, minGenerations);
    }

    public Authenticator createAuthenticator(NodeId node, CertifiedKey key) {
        return createAuthenticator(node, key, List.of(authorityKey.certificate()), Map.of());
    }

    private static Authenticator createAuthenticator(
            NodeId node, CertifiedKey key, List<byte[]> authorities, Map<NodeId, Integer> minGenerations) {
        List<TokenHash> tokens = Arrays.stream(TokenRole.values())
                .map(role -> TokenHash.ofToken(role, role.name()))
                .toList();
        try {
            return new Authenticator(node, new NodeCredentials(key, authorities, minGenerations, tokens, new byte[0]));
        } catch (GeneralSecurityException | SSLException e) {
            throw new AssertionError(e);
        }
    }
}
