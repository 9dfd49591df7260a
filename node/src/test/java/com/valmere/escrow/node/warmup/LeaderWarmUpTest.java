package com.valmere.escrow.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.security.Authenticator;
import com.valmere.escrow.transport.security.CertificateAuthority;
import com.valmere.escrow.transport.security.CertificateSubject;
import com.valmere.escrow.transport.security.CertifiedKey;
import com.valmere.escrow.transport.security.NodeCredentials;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderWarmUpTest {
    private static final int SALE_COUNT = 100;

    /** A warm-up that fails only logs that, so this test is what keeps the stub shard in step with the protocol. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theWarmUpStoreAcceptsEverySale(boolean isTls) throws Exception {
        NodeId node = NodeId.ofStore(7, 2);
        CertifiedKey authority = CertificateAuthority.generateAuthorityKey();
        CertifiedKey key =
                new CertificateAuthority(authority).issueNodeKey(new CertificateSubject(node, 0), "store.example");
        NodeCredentials credentials =
                new NodeCredentials(key, List.of(authority.certificate()), Map.of(), List.of(), new byte[0]);

        assertThat(LeaderWarmUp.sellBaskets(new Authenticator(node, credentials), isTls, SALE_COUNT))
                .isEqualTo(SALE_COUNT);
    }
}
