package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second restore of one state decides a cut as the first one has, or would have. */
class RepeatedRestoreTest extends CompensationFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @WithoutRepository
    void overrunOfACutIsCompensatedOnce(boolean isFirstRestoreFinished) throws IOException {
        stockTea();
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        loseHubs();
        countAndSellTea();
        restoreCopy(backups);
        if (isFirstRestoreFinished) {
            finishRestore();
        }

        restoreCopy(backups);
        finishRestore();

        assertThat(listQuantities()).containsExactly(1L);
        assertThat(readTea("shortfall")).isZero();
    }

    @Test
    void overrunThatWasDeferredForAMissingStoreIsCompensated() throws IOException {
        stockTea();
        loseHubs();
        countAndSellTea();

        restoreTwice(3);

        assertThat(listQuantities()).containsExactly(1L);
        assertThat(readTea("shortfall")).isZero();
    }

    @Test
    @WithoutRepository
    void cutThatTheFirstRestoreFoundCoveredIsNotCompensated() throws IOException {
        stockTea();
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        loseHubs();
        postTea(2, "/v1/sales", 2);
        restoreCopy(backups);
        finishRestore();
        postTea(1, "/v1/counts", 0);
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(readTea("shortfall")).isZero();

        restoreCopy(backups);
        finishRestore();

        assertThat(listQuantities()).isEmpty();
        assertThat(readTea("shortfall")).isZero();
    }

    private void stockTea() {
        createTea();
        postTea(2, "/v1/deliveries", 1);
        postTea(1, "/v1/deliveries", 40);
        simulator.runFor(COMPACTION_TIME_MS);
    }

    /** Store 2 sells its unit and one of store 1, which has lost all 40. */
    private void countAndSellTea() {
        postTea(1, "/v1/counts", 0);
        postTea(2, "/v1/sales", 2);
    }

    /** Merges the count of store 1 before the sale of store 2. */
    private void restoreCopy(Map<NodeId, SimulatedDisk> backups) throws IOException {
        SimulatedNetwork.Cut cut = cutOffStore(2);
        restoreBackups(
                listHubNodes(),
                listHubNodes().stream()
                        .collect(Collectors.toMap(
                                node -> node, node -> backups.get(node).copy())));
        simulator.runFor(2 * SETTLE_TIME_MS);
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);
    }

    private void finishRestore() {
        callHub("POST", "/v1/backup/finish-restore", null);
        simulator.runFor(SETTLE_TIME_MS);
    }
}
