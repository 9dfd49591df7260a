package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.simulation.ApiClient.Request;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

class OrderSalvageTest extends OrderFixture {
    @Test
    void aRebuiltStoreKnowsItsOpenOrdersAfterAPrune() throws IOException {
        voidOrder(placeOrder(1));
        Map<String, ?> order = editOrder(placeOrder(2), 4);
        simulator.runFor(COMPACTION_TIME_MS);
        shiftWallClocks(cluster.getNodeIds(), 10);
        pruneHistory(7);
        simulator.runFor(COMPACTION_TIME_MS);
        assertThat(listArchivedSequences()).isEmpty();

        rebuildStore(List.of());
        countShelf(5);
        assertStock(1, 4);
        voidOrder(order);

        assertStock(5, 0);
    }

    @Test
    void ordersOutlastTwoPrunesAndTheSalvagedPickupOfOneClosesIt() throws IOException {
        Map<String, ?> order = placeOrder(1);
        for (int prune = 0; prune < 2; prune++) {
            placeOrder(2);
            simulator.runFor(COMPACTION_TIME_MS);
            shiftWallClocks(cluster.getNodeIds(), 10);
            pruneHistory(7);
            simulator.runFor(COMPACTION_TIME_MS);
            assertThat(listArchivedSequences()).isEmpty();
        }

        salvage.restartStores(List.of(1), loseOperations(false, () -> pickUpOrder(order, 1)));

        assertStock(0, 4);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void anOrderThatALostStoreHandedOverInACutStaysClosed() throws IOException {
        Map<String, ?> order = placeOrder(4);

        loseOperations(false, () -> pickUpOrder(order, 4));

        assertStoreItem(1, 0);
    }

    @Test
    void anImportRowDuringARebuildCreatesNoStock() throws IOException {
        Map<String, ?> order = placeOrder(4);
        simulator.runFor(SETTLE_TIME_MS);
        STORE_NODES.forEach(this::destroyNode);
        salvage.rebuildStores(List.of(1), List.of());
        Object rows = Map.of("rows", List.of(Map.of("store", 1, "sku", SKU, "stock", 5)));
        callHub("POST", "/v1/imports/stock", rows);
        cluster.startNewNodes(STORE_NODES);
        simulator.runFor(SETTLE_TIME_MS);
        callHub("POST", "/v1/imports/stock", rows);

        voidOrder(order);

        assertStock(5, 0);
    }

    @Test
    void theOpenOrderOfARetiredStoreDoesNotPreventAPrune() {
        placeOrder(4);
        callHub("POST", "/v1/stores/1/retire", null);
        simulator.runFor(COMPACTION_TIME_MS);
        shiftWallClocks(cluster.getNodeIds(), 10);

        pruneHistory(7);
        simulator.runFor(COMPACTION_TIME_MS);

        assertThat(listArchivedSequences()).isEmpty();
    }

    @Test
    void aRestartPointHoldsTheLimitOfOrderLines() {
        acceptWrite("/v1/deliveries", createFields(OpenOrders.MAX_LINE_COUNT));
        List<?> lines = Collections.nCopies(Limits.MAX_LINE_COUNT, Map.of("sku", SKU, "quantity", 1));
        for (int i = 0; i < OpenOrders.MAX_LINE_COUNT / Limits.MAX_LINE_COUNT; i++) {
            acceptWrite("/v1/sales", Map.of("lines", lines, "order", true));
        }

        salvageStore();

        assertStock(5, OpenOrders.MAX_LINE_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOrderFromAFoundDiskIsNoStockOfALaterCount(boolean wasMerged) throws IOException {
        List<StoppedLog> logs = loseOperations(wasMerged, () -> placeOrder(4));
        Map<String, ?> order = Map.of("till", "t", "sequence", lastSequence);
        acceptWrite("/v1/counts", createFields(5, "corrects", countShelf(50)));

        salvage.restartStores(List.of(1), logs);

        assertStock(1, 4);
        voidOrder(order);
        assertStock(5, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPickupFromAFoundDiskIsNoLossOfALaterCount(boolean wasMerged) throws IOException {
        Map<String, ?> order = placeOrder(4);
        List<StoppedLog> logs = loseOperations(wasMerged, () -> pickUpOrder(order, 3));
        countShelf(2);

        salvage.restartStores(List.of(1), logs);

        assertStock(2, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFoundCountSubtractsTheOrderOfAnotherFoundDisk(boolean isOlderFirst) throws IOException {
        List<StoppedLog> olderLogs = loseOperations(false, () -> placeOrder(4));
        List<StoppedLog> newerLogs = loseOperations(false, () -> countShelf(5));

        salvage.restartStores(List.of(1), isOlderFirst ? olderLogs : newerLogs);
        simulator.runFor(SETTLE_TIME_MS);
        salvage.restartStores(List.of(1), isOlderFirst ? newerLogs : olderLogs);

        assertStock(1, 4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFoundCountDoesNotSubtractAnOrderThatAnotherFoundDiskClosed(boolean isVoidedTwice) throws IOException {
        Map<String, ?> order = placeOrder(4);
        List<StoppedLog> olderLogs = loseOperations(false, () -> pickUpOrder(order, 3));
        placeOrder(1);
        List<StoppedLog> newerLogs = loseOperations(false, () -> {
            if (isVoidedTwice) {
                voidOrder(order);
            }
            countShelf(2);
        });

        salvage.restartStores(
                List.of(1),
                Stream.concat(olderLogs.stream(), newerLogs.stream()).toList());

        assertStock(1, 1);
    }

    @Test
    void aFoundCountOfARetiredStoreSubtractsTheOrderOfAnotherFoundDisk() throws IOException {
        assertCountOfRetiredStore(false, true);
    }

    @Test
    void aFoundCountOfAPrunedRetiredStoreSubtractsTheOrderOfALaterFoundDisk() throws IOException {
        assertCountOfRetiredStore(true, false);
    }

    @Test
    void aFoundCountOfAPrunedRetiredStoreSubtractsTheOrderOfAnEarlierFoundDisk() throws IOException {
        assertCountOfRetiredStore(true, true);
    }

    private void assertCountOfRetiredStore(boolean isPruned, boolean isOlderFirst) throws IOException {
        if (isPruned) {
            simulator.runFor(COMPACTION_TIME_MS);
            shiftWallClocks(cluster.getNodeIds(), 10);
            pruneHistory(7);
            simulator.runFor(COMPACTION_TIME_MS);
        }
        List<StoppedLog> olderLogs = loseOperations(false, () -> placeOrder(4));
        List<StoppedLog> newerLogs = loseOperations(false, () -> countShelf(5));
        STORE_NODES.forEach(this::destroyNode);
        callHub("POST", "/v1/stores/1/retire", Map.of("force", true));

        salvage.rebuildStores(List.of(1), isOlderFirst ? olderLogs : newerLogs);
        salvage.rebuildStores(List.of(1), isOlderFirst ? newerLogs : olderLogs);

        assertCountedGoodsAreUnsold();
    }

    /** The retirement voids each order, so the balance exceeds the 5 counted units by any order that the count has not subtracted. */
    private void assertCountedGoodsAreUnsold() {
        simulator.runFor(SETTLE_TIME_MS);
        JsonNode item = callHub("GET", "/v1/items/" + SKU, null);
        assertThat(item.required("on_hand").asLong()).isEqualTo(5 + OTHER_STOCK);
        assertThat(item.required("sold").asLong()).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "false, false, false, false",
        "false, true, false, false",
        "true, false, false, false",
        "true, true, false, false",
        "true, false, true, false",
        "true, false, false, true",
        "true, true, false, true",
        "false, true, false, true"
    })
    void aFoundCountOfARetiredStoreKnowsThePrunedOrders(
            boolean isOlderFirst, boolean isVoided, boolean isRetried, boolean hasLaterOrder) throws IOException {
        Map<String, ?> prunedOrder = placeOrder(2);
        placeOrder(1);
        simulator.runFor(COMPACTION_TIME_MS);
        Request order = createWrite(1, "/v1/sales", createFields(1, "order", true));
        List<StoppedLog> olderLogs = loseOperations(false, () -> {
            client.await(order);
            if (isVoided) {
                voidOrder(prunedOrder);
            }
        });
        List<StoppedLog> newerLogs = loseOperations(false, () -> {
            if (isRetried) {
                client.await(order);
            }
            countShelf(5);
        });
        if (hasLaterOrder) {
            acceptWrite("/v1/deliveries", Map.of("lines", createLines(1)));
            acceptWrite("/v1/sales", Map.of("lines", createLines(1), "order", true));
            simulator.runFor(SETTLE_TIME_MS);
        }
        STORE_NODES.forEach(this::destroyNode);
        callHub("POST", "/v1/stores/1/retire", Map.of("force", true));
        simulator.runFor(COMPACTION_TIME_MS);
        shiftWallClocks(listHubNodes(), 10);
        pruneHistory(7);
        simulator.runFor(COMPACTION_TIME_MS);
        assertThat(listArchivedSequences()).isEmpty();

        salvage.rebuildStores(List.of(1), isOlderFirst ? olderLogs : newerLogs);
        salvage.rebuildStores(List.of(1), isOlderFirst ? newerLogs : olderLogs);

        assertCountedGoodsAreUnsold();
    }

    @Test
    void aFoundCountSubtractsARetriedOrderOnce() throws IOException {
        Request order = createWrite(1, "/v1/sales", createFields(2, "order", true));
        List<StoppedLog> olderLogs = loseOperations(false, () -> client.await(order));
        List<StoppedLog> newerLogs = loseOperations(false, () -> {
            client.await(order);
            countShelf(5);
        });

        salvage.restartStores(
                List.of(1),
                Stream.concat(olderLogs.stream(), newerLogs.stream()).toList());

        assertStock(3, 2);
    }

    @Test
    void anOrderWhoseVoidIsOnlyInTheBalancesIsClosed() throws IOException {
        Map<String, ?> order = placeOrder(4);

        loseOperations(true, () -> voidOrder(order));

        refuseWrite("/v1/voids", Map.of("original", order), "original_expired");
        assertStock(5, 0);
    }

    @Test
    void twoBranchesThatEditOneOrderVoidItOnce() throws IOException {
        Map<String, ?> order = placeOrder(2);
        simulator.runFor(UPLOAD_TIME_MS);
        forkStore(() -> editOrder(order, 1), () -> editOrder(order, 3));

        salvageStore();

        assertStock(1, 4);
    }
}
