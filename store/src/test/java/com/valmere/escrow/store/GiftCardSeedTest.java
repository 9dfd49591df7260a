package com.valmere.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.runtime.NodeId;
import java.util.Map;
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

    @Test
    void twoBranchesDeriveOneCardForAnIssue() {
        assertThat(issueCardOnBranch(true, 0)).isEqualTo(issueCardOnBranch(false, 0));
    }

    @Test
    void twoBranchesThatForkedBeforeARevocationDeriveOneCardForAnIssue() {
        assertThat(issueCardOnBranch(true, 1))
                .isEqualTo(issueCardOnBranch(false, 1))
                .isNotEqualTo(issueCardOnBranch(false, 0));
    }

    /**
     * Returns the card key of an issue that follows {@code revocationCount} revocations. The simulation is deterministic, so all
     * calls share one history until the fork, where {@code isRolledBack} restarts the nodes.
     */
    private static long issueCardOnBranch(boolean isRolledBack, int revocationCount) {
        StoreFixture store = new StoreFixture();
        store.simulator.enableGroupSecrets();
        store.simulator.runFor(SETTLE_TIME_MS);
        if (isRolledBack) {
            StoreFixture.MEMBERS.forEach(node -> store.getHost(node).crash());
            StoreFixture.MEMBERS.forEach(store::startNode);
        }
        store.revocationCount = revocationCount;
        store.simulator.runFor(SETTLE_TIME_MS);
        store.waitForMode("connected");
        Map<String, Object> issue = store.createBody(Map.of("amount", 500));
        store.sendPost(store.getLeader(), "/v1/gift-cards", issue);
        store.simulator.runUntil(() -> store.hubs.shards.stream().anyMatch(shard -> !shard.intents.isEmpty()));
        return store.hubs.shards.stream()
                .flatMap(shard -> shard.intents.stream())
                .findFirst()
                .orElseThrow()
                .getKey();
    }

    private static ByteString getSeed(StoreFixture store) {
        return Objects.requireNonNull(store.getState(store.getLeader()).findGiftCardSeed(store.revocationCount))
                .getValue();
    }
}
