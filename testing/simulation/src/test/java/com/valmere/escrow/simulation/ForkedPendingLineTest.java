package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A store with a pending line is repaired, and its history is partly pruned. */
class ForkedPendingLineTest extends SalvageFixture {
    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void lineThatTheLostBranchBookedCountsOnce(boolean isPendingOnBothBranches, boolean isBookingPruned)
            throws IOException {
        sellItems(1, 1);
        pruneAllOperations(7);
        Request delivery = createDelivery();
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        if (isPendingOnBothBranches) {
            client.await(delivery);
        }
        Runnable lostBranch = () -> {
            cut.heal();
            createItem();
            client.await(delivery);
        };
        forkStore(lostBranch, () -> client.await(delivery));
        if (isBookingPruned) {
            pruneAllOperations(8);
        }

        salvageStore();

        assertLineIsBookedOnce();
    }

    @Test
    void prunedLineOutlastsARebuildFromDisks() throws IOException {
        recordPendingLine();
        pruneLikeVersion2();
        List<StoppedLog> logs = copyLogs();

        rebuildStore(logs);
        createItem();

        assertLineIsBookedOnce();
        salvage.restartStores(List.of(1), logs);
        assertLineIsBookedOnce();
    }

    @Test
    void salvagedPrunedLineOutlastsARebuildWithoutDisks() throws IOException {
        recordPendingLine();
        pruneLikeVersion2();
        List<StoppedLog> logs = copyLogs();
        rebuildStore(List.of());

        salvage.restartStores(List.of(1), logs);
        rebuildStore(List.of());
        createItem();

        assertLineIsBookedOnce();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void prunedLineThatWasBookedAfterTheDiskCopyCountsOnce(boolean isBookingPruned) throws IOException {
        recordPendingLine();
        pruneLikeVersion2();
        List<StoppedLog> logs = copyLogs();
        createItem();
        if (isBookingPruned) {
            pruneLikeVersion2();
        }

        rebuildStore(logs);

        assertLineIsBookedOnce();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void prunedLineThatWasBookedInAGapCountsOnce(boolean isGapFilled) throws IOException {
        recordPendingLine();
        pruneLikeVersion2();
        List<StoppedLog> logs = new ArrayList<>(copyLogs());
        SimulatedNetwork.Cut uploadFilter = blockUploads();
        createItem();
        if (isGapFilled) {
            logs.addAll(copyLogs());
        }
        STORE_NODES.forEach(this::destroyNode);
        uploadFilter.heal();

        rebuildStore(logs);

        assertLineIsBookedOnce();
    }

    @Test
    void prunedLineOutlastsAGapThatTheDisksFill() throws IOException {
        recordPendingLine();
        pruneLikeVersion2();
        SimulatedNetwork.Cut uploadFilter = blockUploads();
        sellItems(1, 1);
        simulator.runFor(SETTLE_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        uploadFilter.heal();

        rebuildStore(logs);
        createItem();

        assertLineIsBookedOnce();
    }

    @Test
    void lineOfAnAbandonedBranchCountsOnceIfItsRetryIsPruned() throws IOException {
        Request delivery = createDelivery();
        List<StoppedLog> logs = recordAbandonedBranch(() -> {
            simulator.runFor(SETTLE_TIME_MS);
            client.await(delivery);
        });
        createItem();
        client.await(delivery);
        pruneLikeVersion2();

        rebuildStore(logs);

        assertLineIsBookedOnce();
    }

    private void createItem() {
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
        simulator.runFor(SETTLE_TIME_MS);
    }

    private void recordPendingLine() {
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        client.await(createDelivery());
        cut.heal();
    }

    private Request createDelivery() {
        return createWrite(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 40))));
    }

    private void assertLineIsBookedOnce() {
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(40);
    }

    private void pruneAllOperations(int retentionDays) {
        simulator.runFor(COMPACTION_TIME_MS);
        shiftWallClocks(cluster.getNodeIds(), 10);
        assertThat(pruneHistory(retentionDays)).isPositive();
        simulator.runFor(COMPACTION_TIME_MS);
    }
}
