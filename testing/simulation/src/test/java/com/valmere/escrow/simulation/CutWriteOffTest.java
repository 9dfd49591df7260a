package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Store 1 has received 10 units, and store 2 sells 4 of them. No customer waits for the units that store 1 writes off in a cut. */
class CutWriteOffTest extends CompensationFixture {
    enum Recovery {
        HEAL,
        REBUILD,
        RESTORE_BEFORE_HEAL,
        RESTORE_AFTER_HEAL,
        RESTORE_WITH_LATE_SELLER
    }

    @BeforeEach
    void deliverTea() {
        createTea();
        callHub("PUT", "/v1/items/tea", Map.of("oversell_limit", 100));
        postTea(1, "/v1/deliveries", 10);
        simulator.runFor(COMPACTION_TIME_MS);
    }

    @ParameterizedTest
    @CsvSource({
        "HEAL, 0, 10",
        "HEAL, 0, 6",
        "HEAL, 1, 9",
        "HEAL, 5, 5",
        "REBUILD, 0, 10",
        "REBUILD, 1, 9",
        "RESTORE_BEFORE_HEAL, 0, 10",
        "RESTORE_BEFORE_HEAL, 1, 9",
        "RESTORE_AFTER_HEAL, 0, 10",
        "RESTORE_AFTER_HEAL, 1, 9",
        "RESTORE_WITH_LATE_SELLER, 0, 10"
    })
    void aBacklogIsCompensatedOnlyUpToItsSales(Recovery recovery, long sold, long writtenOff) throws IOException {
        repository.setDown(recovery != Recovery.HEAL && recovery != Recovery.REBUILD);
        postTea(2, "/v1/sales", 4);
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut cut = cutOffStore(1);
        if (sold > 0) {
            postTea(1, "/v1/sales", sold);
        }
        postTea(1, "/v1/write-offs", writtenOff);
        if (sold + writtenOff < 10) {
            postTea(1, "/v1/counts", 0);
        }

        recoverFromCut(recovery, cut);

        long expectedDebt = Math.min(4, sold);
        // The count's loss is the handover of store 2's sale.
        assertTea(expectedDebt, sold + writtenOff < 10 ? 0 : 4 - expectedDebt);
    }

    @Test
    void aRestoreKeepsTheDebtOfASaleThatFollowedAWriteOff() throws IOException {
        postTea(2, "/v1/deliveries", 1);
        simulator.runFor(COMPACTION_TIME_MS);
        repository.setDown(true);
        SimulatedNetwork.Cut sellerCut = cutOffStore(2);
        postTea(2, "/v1/sales", 4);
        SimulatedNetwork.Cut writerCut = cutOffStore(1);
        postTea(1, "/v1/write-offs", 10);
        writerCut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        sellerCut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertTea(3, 0);

        restoreWithLateStore(1);

        assertTea(3, 0);
    }

    private void recoverFromCut(Recovery recovery, SimulatedNetwork.Cut cut) throws IOException {
        if (recovery == Recovery.REBUILD) {
            List<StoppedLog> logs = copyLogs();
            STORE_NODES.forEach(this::destroyNode);
            cut.heal();
            rebuildStore(logs);
        } else if (recovery == Recovery.RESTORE_BEFORE_HEAL) {
            loseHubs();
            restoreRepositoryAndHubs();
        }
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        if (recovery == Recovery.RESTORE_AFTER_HEAL || recovery == Recovery.RESTORE_WITH_LATE_SELLER) {
            restoreWithLateStore(recovery == Recovery.RESTORE_AFTER_HEAL ? 1 : 2);
        }
    }

    private void restoreWithLateStore(int store) throws IOException {
        SimulatedNetwork.Cut cut = cutOffStore(store);
        loseHubs();
        restoreRepositoryAndHubs();
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);
    }

    private void assertTea(long expectedDebt, long expectedShortfall) {
        assertThat(List.of(readTea("compensated"), readTea("debt"), readTea("shortfall")))
                .as("compensated, debt and shortfall")
                .containsExactly(expectedDebt, expectedDebt, expectedShortfall);
    }
}
