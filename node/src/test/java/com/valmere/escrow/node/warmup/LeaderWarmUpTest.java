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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderWarmUpTest {
    private static final int SALE_COUNT = 25;

    @Test
    void aMachineIsBusyByItsRunnableThreadsAndNotItsLoadAverage() {
        assertThat(LeaderWarmUp.isMachineBusy("20.10 9.00 3.00 5/900 4711\n", 8))
                .isFalse();
        assertThat(LeaderWarmUp.isMachineBusy("0.10 0.10 0.10 6/900 4711\n", 8)).isTrue();
    }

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
