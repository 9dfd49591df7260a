package com.valmere.escrow.transport.security;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.UUID;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Issues the P-256 certificates of a deployment. Thread-safe. */
public final class CertificateAuthority {
    /** Validity starts in the far past, so that a node whose clock was reset still accepts its peers. */
    private static final Instant NOT_BEFORE = Instant.EPOCH;

    private static final Duration AUTHORITY_LIFETIME = Duration.ofDays(20 * 365);
    private static final Duration NODE_LIFETIME = Duration.ofDays(5 * 365);
    private static final SecureRandom RANDOM = new SecureRandom();

    private final PrivateKey privateKey;
    private final X509Certificate certificate;

    public CertificateAuthority(CertifiedKey key) {
        try {
            this.privateKey = key.parsePrivateKey();
            this.certificate = CertifiedKey.parseCertificate(key.certificate());
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("the certificate authority's key is malformed", e);
        }
    }

    /** Returns the self-signed key of a new authority. */
    public static CertifiedKey generateAuthorityKey() {
        try {
            KeyPair keyPair = generateKeyPair();
            X500Principal name = new X500Principal("CN=Escrow authority " + UUID.randomUUID());
            X509v3CertificateBuilder builder = createBuilder(name, name, keyPair, AUTHORITY_LIFETIME)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            return signCertificate(builder, keyPair, keyPair.getPrivate());
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot generate a certificate authority", e);
        }
    }

    /** Returns a new key for a node. HTTPS clients can verify it under {@code host}. */
    public CertifiedKey issueNodeKey(CertificateSubject subject, String host) {
        GeneralName[] hostNames = Stream.of(host, subject.node().toString())
                .map(name ->
                        new GeneralName(IPAddress.isValid(name) ? GeneralName.iPAddress : GeneralName.dNSName, name))
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        try {
            KeyPair keyPair = generateKeyPair();
            X509v3CertificateBuilder builder = createBuilder(
                            certificate.getSubjectX500Principal(), subject.toPrincipal(), keyPair, NODE_LIFETIME)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hostNames))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey()));
            return signCertificate(builder, keyPair, privateKey);
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot issue a certificate for " + subject.node(), e);
        }
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Principal issuer, X500Principal subject, KeyPair keyPair, Duration lifetime)
            throws GeneralSecurityException, IOException {
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, RANDOM),
                        Date.from(NOT_BEFORE),
                        Date.from(Instant.now().plus(lifetime)),
                        subject,
                        keyPair.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keyPair.getPublic()));
    }

    private static CertifiedKey signCertificate(X509v3CertificateBuilder builder, KeyPair keyPair, PrivateKey issuerKey)
            throws IOException, OperatorCreationException {
        byte[] encoded = builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey))
                .getEncoded();
        return new CertifiedKey(keyPair.getPrivate().getEncoded(), encoded);
    }
}
