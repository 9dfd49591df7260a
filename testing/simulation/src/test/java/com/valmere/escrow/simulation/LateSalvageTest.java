package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Store 1 sells 30 of 100 apples in a cut and is rebuilt. The log with that sale is salvaged later. */
class LateSalvageTest extends SalvageFixture {
    private int importedRowCount;

    @Test
    void voidAfterACountReturnsTheUnitsOfASalvagedSale() throws IOException {
        List<StoppedLog> lostLogs = loseSale();
        countApples(70);
        voidSale();

        assertStockAfterSalvage(lostLogs, 100);
    }

    @Test
    void aGainCountsIfTheLaterCutIsSalvagedFirst() throws IOException {
        callHub("PUT", "/v1/items/tea", Map.of("name", "tea"));
        simulator.runFor(UPLOAD_TIME_MS);
        postTea("/v1/deliveries", 30);
        List<StoppedLog> countLogs = loseOperations(() -> postTea("/v1/counts", 36));
        List<StoppedLog> saleLogs = loseOperations(() -> postTea("/v1/sales", 20));
        postTea("/v1/sales", 13);

        salvage.restartStores(List.of(1), saleLogs);
        salvage.restartStores(List.of(1), countLogs);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(callHub("GET", "/v1/items/tea", null).required("on_hand").asLong())
                .isEqualTo(3);
        assertCleanAudit();
    }

    /** The customer of the sale awaits the 30 units of store 2. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aSalvagedLossReleasesNoReserveOfALaterSale() throws IOException {
        callHub("PUT", "/v1/items/tea", Map.of("name", "tea"));
        simulator.runFor(UPLOAD_TIME_MS);
        postOperation(2, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 30))));
        postTea("/v1/deliveries", 20);
        List<StoppedLog> logs = loseOperations(() -> postTea("/v1/counts", 5));
        postTea("/v1/sales", 35);
        postTea("/v1/counts", 0);

        salvage.restartStores(List.of(1), logs);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(callHub("GET", "/v1/items/tea", null).required("on_hand").asLong())
                .isZero();
    }

    private void postTea(String path, long quantity) {
        postOperation(1, path, Map.of("lines", List.of(Map.of("sku", "tea", "quantity", quantity))));
        simulator.runFor(UPLOAD_TIME_MS);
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
        pruneAllHistory(1);

        assertStockAfterSalvage(lostLogs, 100);
        assertStockAfterSalvage(lostLogs, 100);
    }

    @Test
    void prunedCountIncludesASalvagedSale() throws IOException {
        List<StoppedLog> lostLogs = loseSale();
        countApples(70);
        pruneAllHistory(1);

        assertStockAfterSalvage(lostLogs, 70);
    }

    @Test
    void countAfterABackwardClockStepIncludesTheEarlierSaleOfItsLog() throws IOException {
        List<StoppedLog> lostLogs = loseSale(() -> {
            shiftWallClocks(STORE_NODES, -1);
            countApples(70);
        });

        assertStockAfterSalvage(lostLogs, 70);
    }

    @Test
    void saleAfterABackwardClockStepFollowsTheEarlierCountOfItsLog() throws IOException {
        List<StoppedLog> lostLogs = loseSale(() -> {
            countApples(60);
            shiftWallClocks(STORE_NODES, -1);
            postApples("/v1/sales", 5);
        });

        assertStockAfterSalvage(lostLogs, 55);
    }

    @Test
    void countAfterABackwardClockStepIncludesASaleOfAnEarlierPage() throws IOException {
        List<StoppedLog> lostLogs = loseSale(() -> {
            shiftWallClocks(STORE_NODES, -1);
            for (int sequence = 1; sequence <= 2_001; sequence++) {
                postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "other", "sequence", sequence)));
            }
            countApples(70);
        });

        assertStockAfterSalvage(lostLogs, 70);
    }

    @Test
    void salvagedCountAfterABackwardClockStepIncludesAnArchivedSale() throws IOException {
        importApples();
        postApples("/v1/sales", 30);
        shiftWallClocks(STORE_NODES, -1);

        assertStockAfterSalvage(loseOperations(() -> countApples(65)), 65);
    }

    @Test
    void salvagedSaleAfterABackwardClockStepFollowsAnArchivedCount() throws IOException {
        importApples();
        countApples(90);
        shiftWallClocks(STORE_NODES, -1);

        assertStockAfterSalvage(loseOperations(() -> postApples("/v1/sales", 30)), 60);
    }

    @Test
    void backwardClockStepOfTheRebuiltStoreDoesNotReorderItsCount() throws IOException {
        List<StoppedLog> lostLogs = loseSale();
        shiftWallClocks(STORE_NODES, 1);
        postApples("/v1/sales", 5);
        shiftWallClocks(STORE_NODES, -1);
        countApples(65);

        assertStockAfterSalvage(lostLogs, 65);
    }

    @Test
    void countOfAnotherLogAfterABackwardClockStepIncludesASalvagedSale() throws IOException {
        List<StoppedLog> lostLogs = loseSale();
        shiftWallClocks(STORE_NODES, -1);
        countApples(70);

        assertStockAfterSalvage(lostLogs, 70);
    }

    @Test
    void saleThatTwoLogsVoidIsUndoneOnce() throws IOException {
        assertStockAfterSalvage(voidSaleInTwoLogs(), 100);
    }

    @Test
    void prunedSaleThatTwoLogsVoidIsUndoneOnce() throws IOException {
        List<StoppedLog> lostLogs = voidSaleInTwoLogs();
        pruneAllHistory(2);

        assertStockAfterSalvage(lostLogs, 100);
    }

    @Test
    void itemOfASaleAndACountOnTwoBranchesIsUncertainUntilARecount() throws IOException {
        importApples();
        List<StoppedLog> lostLogs = recordAbandonedBranch(() -> postApples("/v1/sales", 30));
        countApples(70);

        assertUncertainUntilRecount(lostLogs, 70);
    }

    @Test
    void itemOfASalvagedCountBeforePrunedSalesIsUncertainUntilARecount() throws IOException {
        importApples();
        List<StoppedLog> lostLogs = loseOperations(() -> countApples(70));
        postApples("/v1/sales", 5);
        pruneAllHistory(1);

        assertUncertainUntilRecount(lostLogs, 65);
    }

    @ParameterizedTest
    @CsvSource({"/v1/deliveries, false", "/v1/deliveries, true", "/v1/write-offs, false", "/v1/write-offs, true"})
    void movementThatTwoLogsVoidIsUndoneOnce(String path, boolean isVoidedInLostLog) throws IOException {
        importApples();
        List<StoppedLog> lostLogs = loseOperations(() -> {
            postApples(path, 30);
            if (isVoidedInLostLog) {
                voidSale();
            }
        });
        voidSale();

        assertStockAfterSalvage(lostLogs, 100);
    }

    @Test
    void salvagedCorrectionChangesItsArchivedCount() throws IOException {
        importApples();
        countApples(10);
        postApples("/v1/sales", 4);
        List<StoppedLog> lostLogs = loseOperations(() -> postOperation(
                1,
                "/v1/counts",
                Map.of(
                        "lines",
                        List.of(Map.of("sku", "apple", "quantity", 90)),
                        "corrects",
                        Map.of("till", "t", "sequence", 1))));
        postApples("/v1/sales", 1);

        assertStockAfterSalvage(lostLogs, 85);
    }

    @Test
    void saleWhoseVoidPrecedesManyPrunedVoidsIsUndoneOnce() throws IOException {
        assertStockAfterSalvage(pruneVoidWithLaterVoids(), 100);
        assertThat(listUnconfirmedSequences()).contains(3L);
    }

    private List<StoppedLog> pruneVoidWithLaterVoids() throws IOException {
        List<StoppedLog> lostLogs = voidSaleInTwoLogs();
        int voidCount = 4_096;
        for (int index = 0; index < voidCount; index++) {
            postOperation(1, "/v1/sales", Map.of("lines", List.of(Map.of("sku", "apple", "quantity", 1))));
            postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", 4 + 2 * index)));
        }
        simulator.runFor(UPLOAD_TIME_MS);
        pruneAllHistory(2 + 2L * voidCount);
        return lostLogs;
    }

    @Test
    void soleVoidOfAPrunedSaleUndoesIt() throws IOException {
        importApples();
        postApples("/v1/sales", 30);
        List<StoppedLog> lostLogs = loseOperations(this::voidSale);
        pruneAllHistory(1);

        assertStockAfterSalvage(lostLogs, 100);
        assertThat(listUncertainSkus()).isEmpty();
    }

    @Test
    void prunedSaleWithARetainedVoidAndASalvagedVoidIsUndoneOnce() throws IOException {
        importApples();
        postApples("/v1/sales", 30);
        shiftWallClocks(cluster.getNodeIds(), 3);
        simulator.runFor(COMPACTION_TIME_MS);
        forkStore(this::voidSale, this::voidSale);
        List<StoppedLog> lostLogs = loseOperations(() -> {});
        shiftWallClocks(cluster.getNodeIds(), 6);
        assertThat(pruneHistory(7)).isEqualTo(1 + importedRowCount);
        simulator.runFor(COMPACTION_TIME_MS);

        assertStockAfterSalvage(lostLogs, 100);
        assertThat(listUncertainSkus()).isEmpty();
    }

    @Test
    void stockRowIncludesASalvagedSale() throws IOException {
        postApples("/v1/deliveries", 100);
        List<StoppedLog> lostLogs = loseOperations(() -> postApples("/v1/sales", 30));
        importApples(70);

        assertStockAfterSalvage(lostLogs, 70);
        assertThat(listUncertainSkus()).isEmpty();
    }

    @Test
    void saleAfterARebuiltStoresStockRowIsCertain() throws IOException {
        loseOperations(() -> {});

        assertStockAfterSalvage(loseSale(), 70);
        assertThat(listUncertainSkus()).isEmpty();
    }

    @Test
    void saleAfterAllPrunedHistoryIsCertain() throws IOException {
        countApples(100);
        pruneAllHistory(1);

        assertStockAfterSalvage(loseOperations(() -> postApples("/v1/sales", 30)), 70);
        assertThat(listUncertainSkus()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countAndSalesInAGapKeepTheirEffectWhenTheirLogIsFound(boolean isRecounted) throws IOException {
        importApples();
        SimulatedNetwork.Cut uploadFilter = blockUploads();
        postApples("/v1/sales", 10);
        countApples(80);
        postApples("/v1/sales", 5);
        List<StoppedLog> lostLogs = loseOperations(() -> {
            postApples("/v1/sales", 1);
            uploadFilter.heal();
        });
        assertStockAfterSalvage(List.of(), 75);
        if (isRecounted) {
            countApples(72);
        }

        assertStockAfterSalvage(lostLogs, isRecounted ? 72 : 74);
        assertThat(listUncertainSkus()).isEmpty();
        assertThat(callHub("GET", "/v1/items/apple", null).get("on_hand").asLong())
                .isEqualTo(8_900 + (isRecounted ? 72 : 74));
    }

    /** The rebuilt store's count closes the salvaged find, as it would have without the loss. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void salvagedFindIsOpenUntilALaterCount(boolean isCounted) throws IOException {
        callHub(
                "POST",
                "/v1/imports/products",
                Map.of("rows", List.of(Map.of("sku", "tea", "name", "Tea", "unit", "each", "stock", 0))));
        simulator.runFor(UPLOAD_TIME_MS);
        List<Map<String, ?>> lines = List.of(Map.of("sku", "tea", "quantity", 2));
        List<StoppedLog> lostLogs = loseOperations(() -> {
            simulator.runFor(SETTLE_TIME_MS);
            postOperation(1, "/v1/sales", Map.of("lines", lines, "goods_in_hand", true));
        });
        if (isCounted) {
            postOperation(1, "/v1/counts", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 7))));
        }

        salvage.restartStores(List.of(1), lostLogs);
        simulator.runFor(SETTLE_TIME_MS);

        assertCleanAudit();
        JsonNode item = callHub("GET", "/v1/items/tea", null);
        assertThat(Stream.of("on_hand", "sold", "debt", "shortfall")
                        .map(field -> item.required(field).asLong()))
                .containsExactly(isCounted ? 7L : 0L, 2L, 0L, 0L);
        assertThat(callHub("GET", "/v1/recounts", null).findValuesAsString("sku"))
                .hasSize(isCounted ? 0 : 1);
    }

    private void assertUncertainUntilRecount(List<StoppedLog> lostLogs, int countedStock) {
        salvage.restartStores(List.of(1), lostLogs);
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listUncertainSkus()).containsExactly("apple");

        countApples(countedStock);

        assertStockAfterSalvage(lostLogs, countedStock);
        assertThat(listUncertainSkus()).isEmpty();
    }

    private List<StoppedLog> voidSaleInTwoLogs() throws IOException {
        importApples();
        postApples("/v1/sales", 30);
        forkStore(this::voidSale, this::voidSale);
        return loseOperations(() -> {});
    }

    private List<StoppedLog> loseSale() throws IOException {
        return loseSale(() -> {});
    }

    private List<StoppedLog> loseSale(Runnable laterOperations) throws IOException {
        importApples();
        return loseOperations(() -> {
            postApples("/v1/sales", 30);
            laterOperations.run();
        });
    }

    private void importApples() {
        importApples(100);
    }

    private void importApples(int stock) {
        importedRowCount++;
        callHub(
                "POST",
                "/v1/imports/stock",
                Map.of("rows", List.of(Map.of("store", 1, "sku", "apple", "stock", stock))));
        simulator.runFor(SETTLE_TIME_MS);
    }

    private List<StoppedLog> loseOperations(Runnable operations) throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        operations.run();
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

    private void pruneAllHistory(long expectedOperationCount) {
        shiftWallClocks(cluster.getNodeIds(), 10);
        // The import row is an operation too.
        assertThat(pruneHistory(7)).isEqualTo(expectedOperationCount + importedRowCount);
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
