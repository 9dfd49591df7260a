package com.valmere.escrow.transport.security;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;

/**
 * An elliptic-curve private key and its certificate.
 *
 * @param privateKey in PKCS #8 encoding
 * @param certificate in DER encoding
 */
public record CertifiedKey(byte[] privateKey, byte[] certificate) {
    public PrivateKey parsePrivateKey() throws GeneralSecurityException {
        return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(privateKey));
    }

    public static X509Certificate parseCertificate(byte[] certificate) throws CertificateException {
        return (X509Certificate)
                CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(certificate));
    }
}
