package com.valmere.escrow.transport.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.Address;
import com.valmere.escrow.transport.TestCredentials;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuthenticatorTest {
    private static final NodeId STORE = NodeId.ofStore(1, 1);
    private static final NodeId HUB = NodeId.ofHub(1, 1);

    private final TestCredentials credentials = new TestCredentials();
    private final CertifiedKey storeKey = credentials.issueKey(STORE, 6);
    private final Authenticator store = credentials.createAuthenticator(STORE, storeKey);

    /** Certificates that were both issued six years ago are what a clock that is six years ahead sees. */
    @Test
    void aStoreDoesNotApplyItsOwnClockToAHub() throws GeneralSecurityException {
        X509Certificate hubCertificate =
                CertifiedKey.parseCertificate(credentials.issueKey(HUB, 6).certificate());

        assertThat(store.identifyPeer(hubCertificate)).isEqualTo(HUB);
        assertThatThrownBy(hubCertificate::checkValidity).hasMessageContaining("NotAfter");
    }

    @Test
    void aTillAcceptsTheStoresCertificateAndItsAuthorityAtAnyDate() throws GeneralSecurityException {
        assertThat(store.getExpiryTime()).isBefore(Instant.now());
        for (byte[] encoded : List.of(storeKey.certificate(), credentials.getAuthorityCertificate())) {
            X509Certificate certificate = CertifiedKey.parseCertificate(encoded);
            for (Instant time : List.of(Instant.EPOCH, Instant.parse("2200-01-01T00:00:00Z"))) {
                assertThatNoException().isThrownBy(() -> certificate.checkValidity(Date.from(time)));
            }
        }
    }

    @Test
    void acceptsOnlyALaterCertificateOfItsAuthorityForItsOwnKey() throws GeneralSecurityException {
        byte[] extended = extendCertificate(credentials.createAuthority(0));
        store.verifyExtension(CertifiedKey.parseCertificate(extended));

        assertRefused(extendCertificate(credentials.createAuthority(7)), "expires before the current one");
        assertRefused(extendCertificate(new TestCredentials().createAuthority(0)), "unknown or retired authority");
        assertRefused(credentials.issueKey(STORE, 0).certificate(), "not for the key and subject");
        extended[extended.length - 1] ^= 1;
        assertRefused(extended, "invalid signature");
    }

    private byte[] extendCertificate(CertificateAuthority authority) throws GeneralSecurityException {
        return authority.extendCertificate(storeKey, Address.LOOPBACK_HOST);
    }

    private void assertRefused(byte[] certificate, String expectedMessage) {
        assertThatThrownBy(() -> store.verifyExtension(CertifiedKey.parseCertificate(certificate)))
                .hasMessageContaining(expectedMessage);
    }
}
