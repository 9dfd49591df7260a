package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Store 2 prefetches an account whose 1,000 points are standby at store 1. The roaming allowance is 500. */
class PrefetchBeforeCutTest extends BalanceFixture {
    @ParameterizedTest
    @ValueSource(longs = {500, 1_200})
    void aConnectedStoreRedeemsTheBalanceAfterBothAreCutOff(long cutDelayMs) {
        prefetchAccount();
        simulator.runFor(cutDelayMs);
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 1) || isStore(node, 2));
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(redeemPoints(3, ACCOUNT, 1_000)).isEqualTo(ACCEPTED);

        healCut(cut);
        assertCleanAudit();
    }

    @Test
    void theHomeStoreGetsUnusedPointsBack() {
        prefetchAccount();
        simulator.runFor(SETTLE_TIME_MS);

        assertOnlyHomeStoreHolds(1_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 500})
    void theHomeStoreGetsTheRestOfARedemptionBack(long redemptionDelayMs) {
        prefetchAccount();
        simulator.runFor(redemptionDelayMs);
        assertThat(redeemPoints(2, ACCOUNT, 100)).isEqualTo(ACCEPTED);
        simulator.runFor(SETTLE_TIME_MS);

        assertOnlyHomeStoreHolds(900);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theHomeStoreGetsItsPointsBackAfterTheCutOfEitherStore(int store) {
        prefetchAccount();
        simulator.runFor(500);
        healCut(cutOffStore(store));

        assertOnlyHomeStoreHolds(1_000);
    }

    private void prefetchAccount() {
        client.await(Request.ofWrite(ApiClient.getStoreNodes(2), "POST", "/v1/prefetch", Map.of("account", ACCOUNT)));
    }

    private void assertOnlyHomeStoreHolds(long points) {
        assertThat(readAccount(ACCOUNT).required("held").asLong()).isEqualTo(points);
        cutOffStore(1);
        assertThat(redeemPoints(1, ACCOUNT, points)).isEqualTo(ACCEPTED);
    }
}
