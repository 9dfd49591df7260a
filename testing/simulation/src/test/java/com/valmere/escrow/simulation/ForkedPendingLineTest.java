package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
            callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
            simulator.runFor(SETTLE_TIME_MS);
            client.await(delivery);
        };
        forkStore(lostBranch, () -> client.await(delivery));
        if (isBookingPruned) {
            pruneAllOperations(8);
        }

        salvageStore();

        assertLineIsBookedOnce();
    }

    /** Prunes the delivery in spite of its pending line, as release 0.2.0 did. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void prunedLineOutlastsARebuild() throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        client.await(createDelivery());
        cut.heal();
        simulator.runFor(COMPACTION_TIME_MS);
        for (NodeId node : listHubNodes()) {
            simulator.getHost(node).crash();
            ArchiveStorage storage = new ArchiveStorage(simulator.getHost(node).start());
            simulator.await(storage.pruneHistory(1, storage.getPosition(1)));
            simulator.getHost(node).crash();
            cluster.startNode(node);
        }
        simulator.runFor(SETTLE_TIME_MS);

        rebuildStore(List.of());
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));

        assertLineIsBookedOnce();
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
