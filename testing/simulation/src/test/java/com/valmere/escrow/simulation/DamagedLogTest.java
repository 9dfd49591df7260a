package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node of a running store starts with a damaged Raft log. */
class DamagedLogTest extends SalvageFixture {
    private static final NodeId DAMAGED_NODE = STORE_NODES.getFirst();
    private static final String REFERENCE = "<damaged>";

    @Test
    void aLogThatTheGroupContinuesIsDeletedWithoutAnOperator() throws IOException {
        sellThreeTimes();
        restartDamagedNode();

        assertThat(listFindings()).isEmpty();
        assertRecovered(111);
        assertThat(listPreservedFiles(DAMAGED_NODE)).isEmpty();
    }

    @Test
    void aConflictAfterTheClockWasSetBackNeedsNoSalvage() throws IOException {
        sellThreeTimes();
        shiftWallClocks(STORE_NODES, -1);
        lastSequence--;
        assertThat(client.awaitAnswer(createSale(5)).status()).isEqualTo(422);
        simulator.runFor(50);
        restartDamagedNode();

        assertRecovered(111);
        assertThat(listPreservedFiles(DAMAGED_NODE)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aForkedLogFailsTheAuditUntilItIsSalvaged(boolean hasUnreadableSector) throws IOException {
        SimulatedHost reverted = simulator.getHost(STORE_NODES.get(1));
        SimulatedNetwork.Cut cut = cutStore();
        simulator.getHost(STORE_NODES.getLast()).crash();
        SimulatedDisk machineSnapshot = reverted.getDisk().copyBlockDevice();
        sellThreeTimes();
        simulator.runFor(UPLOAD_TIME_MS);
        simulator.getHost(DAMAGED_NODE).crash();
        reverted.crash();
        STORE_NODES.forEach(simulator.getNetwork()::resetConnections);
        reverted.replaceDisk(machineSnapshot);
        STORE_NODES.subList(1, 3).forEach(cluster::startNode);
        cut.heal();
        sellItems(1, 1_000);
        SimulatedDisk disk = simulator.getHost(DAMAGED_NODE).getDisk();
        if (hasUnreadableSector) {
            disk.makeUnreadable(RaftLog.DIRECTORY + "/0000000001.log", 100);
        } else {
            damageText(disk, RaftLog.DIRECTORY, REFERENCE);
        }

        cluster.startNode(DAMAGED_NODE);
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listFindings()).singleElement().asString().contains("damaged log that " + DAMAGED_NODE);
        salvageStore();

        assertRecovered(1_111);
        expireSalvagedLogs();
        assertThat(listPreservedFiles(DAMAGED_NODE)).isEmpty();
        assertThatThrownBy(salvage::requireVerifiedLogs).hasMessageContaining("damaged");
    }

    private void restartDamagedNode() throws IOException {
        simulator.getHost(DAMAGED_NODE).losePower();
        damageText(simulator.getHost(DAMAGED_NODE).getDisk(), RaftLog.DIRECTORY, REFERENCE);
        cluster.startNode(DAMAGED_NODE);
        simulator.runUntil(() -> !listPreservedFiles(DAMAGED_NODE).isEmpty());
    }

    private void sellThreeTimes() {
        sellItems(1, 1);
        postOperation(1, "/v1/sales", Map.of("lines", createLines(10), "reference", REFERENCE));
        sellItems(1, 100);
        simulator.runFor(50);
    }
}
