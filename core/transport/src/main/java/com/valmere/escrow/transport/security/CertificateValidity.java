package com.valmere.escrow.transport.security;

import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;

/**
 * The period in which a node's certificate admits it to the hubs.
 *
 * <p>A store's certificate has no {@code notAfter} date, which a till's TLS library would compare with the store's own
 * clock. Its expiry is in the extension {@code privateKeyUsagePeriod}, which those libraries ignore.
 */
record CertificateValidity(Instant issueTime, Instant expiryTime) {
    static final Duration LIFETIME = Duration.ofDays(5 * 365);

    private static final String PRIVATE_KEY_USAGE_PERIOD_OID = "2.5.29.16";
    private static final DateTimeFormatter GENERALIZED_TIME = DateTimeFormatter.ofPattern("uuuuMMddHHmmssX");
    private static final int GENERALIZED_TIME_LENGTH = 15;

    static CertificateValidity parse(X509Certificate certificate) {
        byte[] extension = certificate.getExtensionValue(PRIVATE_KEY_USAGE_PERIOD_OID);
        Instant expiryTime = extension == null ? certificate.getNotAfter().toInstant() : parseEndTime(extension);
        return new CertificateValidity(expiryTime.minus(LIFETIME), expiryTime);
    }

    /** The end of the period is the last value of its DER encoding. Nodes run without an ASN.1 library. */
    private static Instant parseEndTime(byte[] extension) {
        int offset = extension.length - GENERALIZED_TIME_LENGTH;
        return GENERALIZED_TIME.parse(
                new String(extension, offset, GENERALIZED_TIME_LENGTH, StandardCharsets.US_ASCII), Instant::from);
    }
}
