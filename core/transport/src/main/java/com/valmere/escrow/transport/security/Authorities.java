package com.valmere.escrow.transport.security;

import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * The authorities that a node trusts. Unlike the JDK's trust manager, this one checks only a certificate's signature,
 * and neither a date nor a host name: {@link Authenticator#identifyPeer} decides the rest.
 */
final class Authorities extends X509ExtendedTrustManager {
    static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";

    private final List<X509Certificate> certificates = new ArrayList<>();

    Authorities(List<byte[]> encodedCertificates) throws CertificateException {
        for (byte[] encoded : encodedCertificates) {
            certificates.add(CertifiedKey.parseCertificate(encoded));
        }
    }

    /** Returns the authority that {@code certificate} names as its issuer, without checking the signature. */
    X509Certificate getIssuer(X509Certificate certificate) throws CertificateException {
        return certificates.stream()
                .filter(authority -> authority.getSubjectX500Principal().equals(certificate.getIssuerX500Principal()))
                .findFirst()
                .orElseThrow(() -> new CertificateException("the certificate of "
                        + certificate.getSubjectX500Principal() + " is from an unknown or retired authority"));
    }

    void verifySignature(X509Certificate certificate) throws CertificateException {
        X509Certificate issuer = getIssuer(certificate);
        try {
            certificate.verify(issuer.getPublicKey());
        } catch (GeneralSecurityException e) {
            throw new CertificateException(
                    "the certificate of " + certificate.getSubjectX500Principal() + " has an invalid signature", e);
        }
    }

    boolean hasSignedText(String text, byte[] signature) {
        return certificates.stream().anyMatch(authority -> {
            try {
                Signature verifier = Signature.getInstance(SIGNATURE_ALGORITHM);
                verifier.initVerify(authority.getPublicKey());
                verifier.update(text.getBytes(StandardCharsets.UTF_8));
                return verifier.verify(signature);
            } catch (GeneralSecurityException _) {
                return false;
            }
        });
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return certificates.toArray(X509Certificate[]::new);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        verifySignature(chain[0]);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        verifySignature(chain[0]);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        verifySignature(chain[0]);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        verifySignature(chain[0]);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        verifySignature(chain[0]);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        verifySignature(chain[0]);
    }
}
