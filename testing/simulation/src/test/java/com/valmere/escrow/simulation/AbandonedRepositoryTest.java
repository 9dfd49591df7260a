package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.backup.BackupLocation;
import com.valmere.escrow.hub.backup.SimulatedRepository;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The hubs leave a repository that is down, and lose their later state before they can mark it. Only the stores know of the change. */
class AbandonedRepositoryTest extends ResetFixture {
    private final Map<NodeId, SimulatedDisk> oldDisks = new HashMap<>();

    @Override
    long getDeduplicationWindowMs() {
        return 0;
    }

    @BeforeEach
    void copyDisksWithAPendingCharge() {
        simulator.runFor(SETTLE_TIME_MS);
        repository.setDown(true);
        postOperation(1, "/v1/supplier-charges", CHARGE);
        simulator.runFor(SETTLE_TIME_MS);
        listHubNodes()
                .forEach(node ->
                        oldDisks.put(node, simulator.getHost(node).getDisk().copyBlockDevice()));
    }

    /** @param changeCount 0 disables the backup */
    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "1, false", "1, true", "2, true"})
    void revertedHubsAreSuperseded(int changeCount, boolean isOldRepositoryUp) {
        leaveRepository(changeCount);
        restartStore(1);
        restartStore(2);
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> node.role() == NodeId.Role.STORE);
        stopHubs();
        oldDisks.forEach((node, disk) -> simulator.getHost(node).replaceDisk(disk));
        repository.setDown(!isOldRepositoryUp);
        listHubNodes().forEach(cluster::startNode);
        simulator.runFor(5_000);
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(supplierRequestCount).isOne();
        assertThat(readSupersededGauges()).containsOnly(1.0);
    }

    @Test
    void revertedHubsHoldTheChargeUntilItsStoreReports() {
        leaveRepository(1);
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> node.role() == NodeId.Role.STORE);
        stopHubs();
        oldDisks.forEach((node, disk) -> simulator.getHost(node).replaceDisk(disk));
        repository.setDown(false);
        listHubNodes().forEach(cluster::startNode);
        simulator.runFor(4 * SETTLE_TIME_MS);
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(supplierRequestCount).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreFromTheAbandonedRepositoryIsSupersededUnlessItIsLossy(boolean isLossy) throws IOException {
        leaveRepository(1);
        stopHubs();
        repository.setDown(false);
        for (int shard = 1; shard <= SHARD_COUNT; shard++) {
            repository.restoreShard(shard, isLossy);
        }
        listHubNodes().forEach(cluster::startNode);
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(supplierRequestCount).isOne();
        assertThat(readSupersededGauges()).containsOnly(isLossy ? 0.0 : 1.0);
    }

    @Test
    void restoreFromTheNewRepositoryServes() throws IOException {
        leaveRepository(1);
        stopHubs();
        SimulatedRepository newRepository = repository.openRepository(new BackupLocation("file:/new-1", null));
        repository.mountRepository(SimulatedRepository.URL, newRepository);
        for (int shard = 1; shard <= SHARD_COUNT; shard++) {
            newRepository.restoreShard(shard, false);
        }
        listHubNodes().forEach(cluster::startNode);
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(supplierRequestCount).isOne();
        assertAllConnected();
        assertCleanAudit();
    }

    private void leaveRepository(int changeCount) {
        if (changeCount == 0) {
            callHub("DELETE", "/v1/backup", null);
        }
        for (int index = 1; index <= changeCount; index++) {
            callHub("PUT", "/v1/backup", Map.of("url", "file:/new-" + index));
        }
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listActionStates()).containsExactly("done");
    }

    private void stopHubs() {
        listHubNodes().forEach(node -> simulator.getHost(node).crash());
        simulator.runFor(1_000);
    }

    private List<Double> readSupersededGauges() {
        return listHubNodes().stream()
                .map(node -> simulator.getHost(node).readGauge("escrow_backup_superseded"))
                .toList();
    }
}
