package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Store 1 sells 30 of 100 apples in a cut and is rebuilt. The log with that sale is salvaged later. */
class LateSalvageTest extends SalvageFixture {
    @Test
    void voidAfterACountReturnsTheUnitsOfASalvagedSale() throws IOException {
        List<StoppedLog> lostLogs = loseSale();
        countApples(70);
        voidSale();

        assertStockAfterSalvage(lostLogs, 100);
    }

    @Test
    void countAfterAVoidIncludesTheUnitsOfASalvagedSale() throws IOException {
        List<StoppedLog> lostLogs = loseSale();
        voidSale();
        countApples(100);

        assertStockAfterSalvage(lostLogs, 100);
    }

    @Test
    void prunedVoidUndoesASalvagedSaleOnce() throws IOException {
        List<StoppedLog> lostLogs = loseSale();
        voidSale();
        pruneAllHistory();

        assertStockAfterSalvage(lostLogs, 100);
        assertStockAfterSalvage(lostLogs, 100);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void prunedCountIncludesASalvagedSale() throws IOException {
        List<StoppedLog> lostLogs = loseSale();
        countApples(70);
        pruneAllHistory();

        assertStockAfterSalvage(lostLogs, 70);
    }

    @Test
    void salvageBeforePrunedHistoryAdvisesACount() throws IOException {
        List<StoppedLog> lostLogs = loseSale();
        countApples(70);
        pruneAllHistory();

        salvage.restartStores(List.of(1), lostLogs);

        assertThat(progressLines).anyMatch(line -> line.startsWith("Store 1: 1 of them precede pruned history"));
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void countAfterABackwardClockStepIncludesTheEarlierSaleOfItsLog() throws IOException {
        List<StoppedLog> lostLogs = loseSale(() -> {
            shiftWallClocks(STORE_NODES, -1);
            countApples(70);
        });

        assertStockAfterSalvage(lostLogs, 70);
    }

    private List<StoppedLog> loseSale() throws IOException {
        return loseSale(() -> {});
    }

    private List<StoppedLog> loseSale(Runnable laterOperations) throws IOException {
        callHub("POST", "/v1/imports/stock", Map.of("rows", List.of(Map.of("store", 1, "sku", "apple", "stock", 100))));
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        postApples("/v1/sales", 30);
        laterOperations.run();
        List<StoppedLog> lostLogs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        cut.heal();
        rebuildStore(List.of());
        return lostLogs;
    }

    private void countApples(int quantity) {
        postApples("/v1/counts", quantity);
    }

    private void postApples(String path, int quantity) {
        postOperation(1, path, Map.of("lines", List.of(Map.of("sku", "apple", "quantity", quantity))));
        simulator.runFor(UPLOAD_TIME_MS);
    }

    private void voidSale() {
        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", 1)));
        simulator.runFor(UPLOAD_TIME_MS);
    }

    private void pruneAllHistory() {
        shiftWallClocks(cluster.getNodeIds(), 10);
        assertThat(pruneHistory(7)).isOne();
        simulator.runFor(COMPACTION_TIME_MS);
    }

    private void assertStockAfterSalvage(List<StoppedLog> lostLogs, long expectedStock) {
        salvage.restartStores(List.of(1), lostLogs);
        simulator.runFor(SETTLE_TIME_MS);
        assertCleanAudit();
        assertThat(client.await(Request.ofGet(STORE_NODES, "/v1/items/apple"))
                        .required("stock")
                        .asLong())
                .isEqualTo(expectedStock);
    }
}
