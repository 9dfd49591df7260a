package com.valmere.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.runtime.NodeId;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class GiftCardSeedTest {
    private static final long SETTLE_TIME_MS = 10_000;

    @Test
    void anIdleStoreKeepsItsSeedUntilANodeIsRevoked() {
        StoreFixture store = new StoreFixture();
        ByteString seed = getSeed(store);

        NodeId leader = store.getLeader();
        store.getHost(leader).crash();
        store.startNode(leader);
        store.simulator.runFor(SETTLE_TIME_MS);
        assertThat(getSeed(store)).isEqualTo(seed);

        store.revocationCount++;
        store.simulator.runFor(SETTLE_TIME_MS);
        assertThat(getSeed(store)).hasSize(32).isNotEqualTo(seed);
    }

    @Test
    void aStoreGetsItsSeedWithVersion3() {
        StoreFixture store = new StoreFixture(1, StoreSettings.SMALL, FormatVersion.V2);
        assertThat(store.getState(store.getLeader()).findGiftCardSeed(0)).isNull();

        store.hubs.setFormatVersion(FormatVersion.V3);
        store.simulator.runFor(SETTLE_TIME_MS);

        assertThat(getSeed(store)).hasSize(32);
    }

    private static ByteString getSeed(StoreFixture store) {
        return Objects.requireNonNull(store.getState(store.getLeader()).findGiftCardSeed(store.revocationCount))
                .getValue();
    }
}
