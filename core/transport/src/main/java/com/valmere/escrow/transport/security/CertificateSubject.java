package com.valmere.escrow.transport.security;

import com.valmere.escrow.runtime.NodeId;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;

/**
 * The identity in a node's certificate.
 *
 * @param generation how often the node's certificates had been revoked when this one was issued
 */
public record CertificateSubject(NodeId node, int generation) {
    private static final Pattern FORMAT = Pattern.compile("CN=([a-z0-9-]+),OU=generation-(\\d{1,9})");

    public static CertificateSubject parse(X509Certificate certificate) throws CertificateException {
        String name = certificate.getSubjectX500Principal().getName();
        Matcher matcher = FORMAT.matcher(name);
        if (!matcher.matches()) {
            throw new CertificateException("certificate subject " + name + " does not name a node");
        }
        return new CertificateSubject(NodeId.parse(matcher.group(1)), Integer.parseInt(matcher.group(2)));
    }

    /** @param minGenerations the lowest valid generation of each node that has revoked certificates */
    public void requireNotRevoked(Map<NodeId, Integer> minGenerations) throws CertificateException {
        if (generation < minGenerations.getOrDefault(node, 0)) {
            throw new CertificateException("the certificate of " + node + " is revoked");
        }
    }

    public X500Principal toPrincipal() {
        return new X500Principal("CN=" + node + ",OU=generation-" + generation);
    }
}
