package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A store that is absent after a restore holds back only what the lost hubs can have exchanged with it. */
class AbsentStoreRestoreTest extends CompensationFixture {
    private static final long COMPENSATION_TIMEOUT_MS = 60_000;

    @Test
    void storesThatWereNotConnectedHoldBackNoCard() throws IOException {
        String code = issuePooledCard();
        callHub("PUT", "/v1/stores/4", Map.of());
        cutOffStore(1);

        restoreHubs();
        assertThat(payByCard(2, code, 200)).isEqualTo(201);

        simulator.runFor(COMPACTION_TIME_MS);
        restoreHubs();
        assertThat(payByCard(3, code, 300)).isEqualTo(201);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aCardThatPaidAfterALostReconnectionIsHeldBack(int restoreCount) throws IOException {
        String code = issuePooledCard();
        reconnectStoreInOutage(cutOffStore(1));
        assertThat(payByCard(1, code, 400)).isEqualTo(201);
        SimulatedNetwork.Cut cut = cutStore();

        for (int i = 0; i < restoreCount; i++) {
            loseHubs();
            restoreRepositoryAndHubs();
        }

        assertThat(payByCard(2, code, 400)).isEqualTo(409);
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);
        assertThat(payByCard(2, code, 101)).isEqualTo(409);
        assertThat(payByCard(2, code, 100)).isEqualTo(201);
    }

    @Test
    void aRebuiltWitnessReleasesNoCard() throws IOException {
        String code = issuePooledCard();
        cutOffStore(3);
        reconnectStoreInOutage(cutOffStore(2));
        assertThat(payByCard(2, code, 500)).isEqualTo(201);
        cutStoreAtOnce(2);
        loseHubs();
        List<StoppedLog> witnessLogs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        restoreRepositoryAndHubs();

        salvage.rebuildStores(List.of(1), witnessLogs);
        cluster.startNewNodes(STORE_NODES);
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(payByCard(1, code, 500)).isEqualTo(409);
    }

    @Test
    void aReconnectionWithoutAWitnessGetsNoCardUntilItIsBackedUp() {
        String code = issuePooledCard();
        cutOffStore(2);
        cutOffStore(3);
        reconnectStoreInOutage(cutOffStore(1));
        assertThat(payByCard(1, code, 500)).isEqualTo(409);

        repository.setDown(false);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(payByCard(1, code, 500)).isEqualTo(201);
    }

    @Test
    void aBlockFromACutSurvivesWithoutItsStore() throws IOException {
        String code = issuePooledCard();
        SimulatedNetwork.Cut cut = cutOffStore(1);
        postOperation(1, "/v1/gift-card-blocks", Map.of("code", code));
        reconnectStoreInOutage(cut);
        cutStore();
        // The issuing store gets the block in any case.
        cutStoreAtOnce(3);

        loseHubs();
        restoreRepositoryAndHubs();

        Map<String, ?> payment = Map.of("lines", List.of(), "gift_card", Map.of("code", code, "amount", 500));
        assertThat(client.awaitAnswer(createWrite(2, "/v1/sales", payment))
                        .body()
                        .path("code")
                        .asString())
                .isEqualTo("gift_card_blocked");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAbsentStoreHoldsBackNoCompensation(boolean wasConnected) throws IOException {
        createTea();
        postTea(1, "/v1/deliveries", 18);
        simulator.runFor(COMPACTION_TIME_MS);
        SimulatedNetwork.Cut sellerCut = sellTeaInCut();
        SimulatedNetwork.Cut absentCut = wasConnected ? cutStoreAtOnce(3) : cutOffStore(3);
        HostSteps.destroyAndRestoreHubs(simulator, cluster);

        sellerCut.heal();
        simulator.runFor(COMPENSATION_TIMEOUT_MS);

        assertThat(listQuantities()).containsExactly(6L);
        absentCut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);
        assertThat(listQuantities()).containsExactly(6L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSaleFromTheLostDeliveryOfAnAbsentStoreIsNotCompensated(boolean isReconnectionLost) throws IOException {
        createTea();
        if (isReconnectionLost) {
            reconnectStoreInOutage(cutOffStore(1));
        }
        repository.setDown(true);
        postTea(1, "/v1/deliveries", 90);
        simulator.runFor(SETTLE_TIME_MS);
        postTea(2, "/v1/sales", 1);
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        loseHubs();
        postTea(2, "/v1/sales", 2);

        restoreRepositoryAndHubs();
        simulator.runFor(COMPENSATION_TIMEOUT_MS);
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(getTeaOnHand()).isEqualTo(87);
        assertThat(listQuantities()).isEmpty();
    }

    @Test
    void aConnectedSaleAfterAReconnectionWithoutAWitnessIsNotCompensated() throws IOException {
        createTea();
        postTea(1, "/v1/deliveries", 30);
        int deliverySequence = lastSequence;
        simulator.runFor(COMPACTION_TIME_MS);
        SimulatedNetwork.Cut firstCut = cutOffStore(1);
        SimulatedNetwork.Cut otherCuts = simulator.getNetwork().isolate(node -> isStore(node, 2) || isStore(node, 3));
        simulator.runFor(2 * SETTLE_TIME_MS);
        reconnectStoreInOutage(firstCut);
        postTea(1, "/v1/sales", 10);
        SimulatedNetwork.Cut cut = cutOffStore(1);
        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", deliverySequence)));
        loseHubs();
        otherCuts.heal();

        restoreRepositoryAndHubs();
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(listQuantities()).isEmpty();
        assertThat(readTea("shortfall")).isEqualTo(10);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void anAbsentStoreThatWasConnectedHoldsBackNoCompensationOfAnAccount() throws IOException {
        SimulatedNetwork.Cut sellerCut = cutOffStore(2);
        postOperation(2, "/v1/sales", Map.of("lines", List.of(), "account", ACCOUNT, "redeem_points", 10));
        postOperation(1, "/v1/sales", Map.of("lines", List.of(), "account", ACCOUNT, "redeem_points", 1_000));
        simulator.runFor(COMPACTION_TIME_MS);
        cutStoreAtOnce(3);
        HostSteps.destroyAndRestoreHubs(simulator, cluster);

        sellerCut.heal();
        simulator.runFor(COMPENSATION_TIMEOUT_MS);

        assertThat(listQuantities()).containsExactly(10L);
    }

    private String issuePooledCard() {
        String code = issueCard(3, 500);
        simulator.runFor(60_000);
        return code;
    }

    private SimulatedNetwork.Cut cutStoreAtOnce(int store) {
        return simulator.getNetwork().isolate(node -> isStore(node, store));
    }

    private void reconnectStoreInOutage(SimulatedNetwork.Cut cut) {
        repository.setDown(true);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
    }
}
