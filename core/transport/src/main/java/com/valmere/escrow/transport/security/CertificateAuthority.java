package com.valmere.escrow.transport.security;

import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Date;
import java.util.UUID;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.DERGeneralizedTime;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.DERTaggedObject;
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
    /** Validity starts in the far past, so that a till whose clock was reset still accepts its store. */
    private static final Instant NOT_BEFORE = Instant.EPOCH;

    /** The {@code notAfter} value that RFC 5280 defines as no expiry. */
    private static final Instant NO_EXPIRY = Instant.parse("9999-12-31T23:59:59Z");

    private static final SecureRandom RANDOM = new SecureRandom();

    private final PrivateKey privateKey;
    private final X509Certificate certificate;
    private final InstantSource clock;

    public CertificateAuthority(CertifiedKey key) {
        this(key, InstantSource.system());
    }

    public CertificateAuthority(CertifiedKey key, InstantSource clock) {
        this.clock = clock;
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
            X509v3CertificateBuilder builder = createBuilder(name, name, keyPair, NO_EXPIRY)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            return signCertificate(builder, keyPair, keyPair.getPrivate());
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot generate a certificate authority", e);
        }
    }

    /** Returns a new key for a node. HTTPS clients can verify it under {@code host}. */
    public CertifiedKey issueNodeKey(CertificateSubject subject, String host) {
        try {
            return certifyKey(generateKeyPair(), subject, host);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot issue a certificate for " + subject.node(), e);
        }
    }

    /** Returns a certificate with the key and subject of {@code nodeKey}, whose lifetime starts now. */
    public byte[] extendCertificate(CertifiedKey nodeKey, String host) throws GeneralSecurityException {
        X509Certificate current = CertifiedKey.parseCertificate(nodeKey.certificate());
        KeyPair keyPair = new KeyPair(current.getPublicKey(), nodeKey.parsePrivateKey());
        return certifyKey(keyPair, CertificateSubject.parse(current), host).certificate();
    }

    /** {@code text} must start with a line that names its purpose, so that its signature serves no other. */
    public byte[] signText(String text) {
        try {
            Signature signer = Signature.getInstance(Authorities.SIGNATURE_ALGORITHM);
            signer.initSign(privateKey);
            signer.update(text.getBytes(StandardCharsets.UTF_8));
            return signer.sign();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the certificate authority cannot sign", e);
        }
    }

    private CertifiedKey certifyKey(KeyPair keyPair, CertificateSubject subject, String host)
            throws GeneralSecurityException {
        boolean isStore = subject.node().role() == NodeId.Role.STORE;
        Instant expiryTime = clock.instant().plus(CertificateValidity.LIFETIME);
        GeneralName[] hostNames = Stream.of(host, subject.node().toString())
                .map(name ->
                        new GeneralName(IPAddress.isValid(name) ? GeneralName.iPAddress : GeneralName.dNSName, name))
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        try {
            X509v3CertificateBuilder builder = createBuilder(
                            certificate.getSubjectX500Principal(),
                            subject.toPrincipal(),
                            keyPair,
                            isStore ? NO_EXPIRY : expiryTime)
                    .addExtension(Extension.privateKeyUsagePeriod, false, encodeUsagePeriod(expiryTime))
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hostNames))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey()));
            return signCertificate(builder, keyPair, privateKey);
        } catch (IOException | OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }

    /** The period has only its end, whose tag is 1. {@link CertificateValidity} reads it. */
    private static DERSequence encodeUsagePeriod(Instant endTime) {
        return new DERSequence(new DERTaggedObject(false, 1, new DERGeneralizedTime(Date.from(endTime))));
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Principal issuer, X500Principal subject, KeyPair keyPair, Instant notAfter)
            throws GeneralSecurityException, IOException {
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, RANDOM),
                        Date.from(NOT_BEFORE),
                        Date.from(notAfter),
                        subject,
                        keyPair.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keyPair.getPublic()));
    }

    private static CertifiedKey signCertificate(X509v3CertificateBuilder builder, KeyPair keyPair, PrivateKey issuerKey)
            throws IOException, OperatorCreationException {
        byte[] encoded = builder.build(new JcaContentSignerBuilder(Authorities.SIGNATURE_ALGORITHM).build(issuerKey))
                .getEncoded();
        return new CertifiedKey(keyPair.getPrivate().getEncoded(), encoded);
    }
}
