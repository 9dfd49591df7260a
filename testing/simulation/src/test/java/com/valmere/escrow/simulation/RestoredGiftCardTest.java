package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gift card pays once, although the hubs have lost its grant to store 1. */
class RestoredGiftCardTest extends ResetFixture {
    private String code;

    @BeforeEach
    void issueCardIntoThePool() {
        code = issueCard(3, 500);
        simulator.runFor(60_000);
    }

    @Test
    void restoredHubsGrantOnlyNewCardsWhileAStoreIsMissing() throws IOException {
        repository.setDown(true);
        assertThat(payByCard(1, code, 400)).isEqualTo(201);
        SimulatedNetwork.Cut cut = cutStore();
        listHubNodes().forEach(node -> simulator.getHost(node).losePower());
        simulator.runFor(1_000);
        repository.setDown(false);
        HostSteps.destroyAndRestoreHubs(simulator, cluster);
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(payByCard(2, code, 400)).isEqualTo(409);
        assertThat(payByCard(2, issueCard(3, 50), 50)).isEqualTo(201);

        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);
        assertThat(payByCard(2, code, 101)).isEqualTo(409);
        assertThat(payByCard(2, code, 100)).isEqualTo(201);
        assertThat(listCompensatedQuantities()).isEmpty();
    }

    @Test
    void revertedHubsGrantNoCardOnceAStoreHasRevealedThat() {
        // Store 2 must receive nothing from the lost ledger, or it would ignore the old one.
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 2));
        Map<NodeId, SimulatedDisk> oldDisks = new HashMap<>();
        listHubNodes()
                .forEach(node ->
                        oldDisks.put(node, simulator.getHost(node).getDisk().copyBlockDevice()));
        assertThat(payByCard(1, code, 500)).isEqualTo(201);
        simulator.runFor(SETTLE_TIME_MS);
        repository.setDown(true);
        listHubNodes().forEach(node -> simulator.getHost(node).losePower());
        listHubNodes().forEach(simulator.getNetwork()::resetConnections);
        oldDisks.forEach((node, disk) -> simulator.getHost(node).replaceDisk(disk));
        listHubNodes().forEach(cluster::startNode);
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(readStore(2, "/v1/status").get("mode").asString()).isEqualTo("connected");
        assertThat(payByCard(2, code, 500)).isEqualTo(409);
    }
}
