package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hubs without a repository start, without {@code host trust}, from disks on which a charge of store 1 that has run is pending. */
class RevertedHubsChargeTest extends ResetFixture {
    private final Map<NodeId, SimulatedDisk> oldDisks = new HashMap<>();
    private List<NodeId> hubNodes;

    @Override
    boolean hasRepository() {
        return false;
    }

    @Override
    long getDeduplicationWindowMs() {
        return 0;
    }

    @BeforeEach
    void copyDisksWithAPendingCharge() {
        hubNodes = listHubNodes();
        supplierStatus = 429;
        postOperation(1, "/v1/supplier-charges", CHARGE);
        simulator.runFor(SETTLE_TIME_MS);
        hubNodes.forEach(
                node -> oldDisks.put(node, simulator.getHost(node).getDisk().copyBlockDevice()));
        supplierStatus = 200;
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 5_000})
    void storeThatReportsWithinTheGracePeriodStopsTheChargeUntilTheHubsAreTrusted(long cutMs) throws IOException {
        runChargeAndSell(2);
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 2));
        revertHubs();
        simulator.runFor(cutMs);
        cut.heal();
        simulator.runFor(4 * SETTLE_TIME_MS);

        assertThat(supplierRequestCount).isZero();
        assertThat(readRollbackGauges()).containsOnly(1.0);

        Map<NodeId, SimulatedDisk> disks = createBackups(hubNodes);
        restoreBackups(hubNodes, disks);
        simulator.runFor(SETTLE_TIME_MS);
        finishRestore();
        postOperation(1, "/v1/supplier-charges", CHARGE);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listActionStates()).containsExactly("in_doubt", "done");
        assertThat(supplierRequestCount).isOne();
        assertThat(readRollbackGauges()).containsOnly(0.0);
        assertCleanAudit();
    }

    @Test
    void chargeStaysHeldAfterARestartWithoutTheReportingStore() {
        runChargeAndSell(1);
        revertHubs();
        simulator.runFor(SETTLE_TIME_MS);
        cutStore();
        restartHubs();
        simulator.runFor(4 * SETTLE_TIME_MS);

        assertThat(supplierRequestCount).isZero();
    }

    @Test
    void storeOfALaterIncarnationStopsTheCharge() throws IOException {
        restoreBackups(hubNodes, createBackups(hubNodes));
        simulator.runFor(SETTLE_TIME_MS);
        supplierRequestCount = 0;
        revertHubs();
        simulator.runFor(4 * SETTLE_TIME_MS);

        assertThat(supplierRequestCount).isZero();
        assertThat(readRollbackGauges()).containsOnly(1.0);
    }

    @Test
    void restartOnCurrentDisksOnlyDelaysTheCharge() {
        sellItems(1, 1);
        supplierRequestCount = 0;
        restartHubs();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listActionStates()).containsExactly("done");
        assertThat(supplierRequestCount).isOne();
        assertThat(readRollbackGauges()).containsOnly(0.0);
    }

    @Test
    void storeThatWasIdleAndReportsLateStopsTheCharge() {
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listActionStates()).containsExactly("done");
        supplierRequestCount = 0;
        SimulatedNetwork.Cut cut = cutStore();
        revertHubs();
        simulator.runFor(4 * SETTLE_TIME_MS);
        cut.heal();
        simulator.runFor(4 * SETTLE_TIME_MS);

        assertThat(supplierRequestCount).isZero();
        assertThat(NodeId.ofHub(1, Keys.getHomeShard(1, SHARD_COUNT)).getGroupMembers())
                .map(node -> simulator.getHost(node).readGauge("escrow_hub_rollback_detected"))
                .containsExactly(1.0, 1.0, 1.0);
    }

    @Test
    void chargeWaitsForItsStoreAfterARestartOnCurrentDisks() {
        SimulatedNetwork.Cut cut = cutStore();
        supplierRequestCount = 0;
        restartHubs();
        simulator.runFor(4 * SETTLE_TIME_MS);
        assertThat(supplierRequestCount).isZero();

        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(listActionStates()).containsExactly("done");
        assertThat(supplierRequestCount).isOne();
    }

    private void runChargeAndSell(int store) {
        sellItems(store, 1);
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listActionStates()).containsExactly("done");
        supplierRequestCount = 0;
    }

    private void revertHubs() {
        for (NodeId node : hubNodes) {
            simulator.getHost(node).crash();
            simulator.getHost(node).replaceDisk(oldDisks.get(node));
        }
        simulator.runFor(1_000);
        hubNodes.forEach(cluster::startNode);
    }

    private void restartHubs() {
        hubNodes.forEach(node -> simulator.getHost(node).crash());
        hubNodes.forEach(cluster::startNode);
    }

    private List<Double> readRollbackGauges() {
        return hubNodes.stream()
                .map(node -> simulator.getHost(node).readGauge("escrow_hub_rollback_detected"))
                .toList();
    }
}
