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

    public Authenticator createAuthenticator(NodeId node) {
        return createAuthenticator(node, List.of(authorityKey.certificate()), Map.of());
    }

    public Authenticator createAuthenticator(
            NodeId node, List<byte[]> authorities, Map<NodeId, Integer> minGenerations) {
        CertifiedKey key = new CertificateAuthority(authorityKey)
                .issueNodeKey(new CertificateSubject(node, 0), Address.LOOPBACK_HOST);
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
