package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.salvage.Salvage;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** The README's known issues of a restore of the hubs. Each test asserts the right outcome. */
class RestoreKnownIssuesTest extends SalvageFixture {
    private Map<NodeId, SimulatedDisk> backups;
    private String feedCursor = "0";

    @BeforeEach
    void backUpHubs() {
        backups = createBackups(listHubNodes());
    }

    @Test
    void signupIsNotAcceptedTwiceBeforeTheResync() throws IOException {
        Map<String, ?> signup = Map.of("account", "77");
        postOperation(1, "/v1/accounts", signup);
        restoreHubs();

        assertThat(client.awaitAnswer(createWrite(2, "/v1/accounts", signup)).status())
                .isNotEqualTo(201);
    }

    @Test
    void itemCreatedBeforeTheResyncDoesNotReplaceALostOne() throws IOException {
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
        simulator.runFor(UPLOAD_TIME_MS);
        postOperation(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 8))));
        restoreHubs();
        for (String sku : List.of("coffee", "cocoa", "mate", "chai")) {
            client.awaitAnswer(Request.ofWrite(HUB_NODES, "PUT", "/v1/items/" + sku, Map.of("name", sku)));
        }
        callHub("PUT", "/v1/items/tea?recovered=true", Map.of("name", "Tea"));

        assertThatCode(() -> salvage.restartStores(STORES, List.of())).doesNotThrowAnyException();

        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(8);
    }

    @Test
    void repeatedResyncStillReportsMissingPositions() throws IOException {
        resyncWithMissingPositions();
        Salvage repeatedSalvage = new Salvage(new SimulatedAccess(simulator), STEP_TIMEOUT, _ -> {});

        repeatedSalvage.restartStores(STORES, List.of());

        assertThatThrownBy(repeatedSalvage::requireVerifiedLogs).hasMessageContaining("have positions");

        Salvage idleSalvage = new Salvage(new SimulatedAccess(simulator), STEP_TIMEOUT, _ -> {});
        idleSalvage.reportMissingRanges(STORES);
        assertThatThrownBy(idleSalvage::requireVerifiedLogs).hasMessageContaining("have positions");

        Salvage lastSalvage = new Salvage(new SimulatedAccess(simulator), STEP_TIMEOUT, _ -> {});
        lastSalvage.acceptMissingRanges(STORES);
        lastSalvage.restartStores(STORES, List.of());
        assertThatCode(lastSalvage::requireVerifiedLogs).doesNotThrowAnyException();
    }

    @Test
    void auditNamesAStoreWithMissingPositions() throws IOException {
        resyncWithMissingPositions();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(runAudit("").toString()).containsPattern("store 1\\b|stores\":\\[1]");
    }

    @Test
    void missingPositionsAreReportedWithoutARestart() throws IOException {
        resyncWithMissingPositions();
        List<String> lines = new ArrayList<>();
        Salvage laterSalvage = new Salvage(new SimulatedAccess(simulator), STEP_TIMEOUT, lines::add);

        laterSalvage.reportMissingRanges(STORES);

        assertThat(lines).singleElement().asString().startsWith("Store 1: neither the hubs nor any log has");
        assertThatThrownBy(laterSalvage::requireVerifiedLogs).hasMessageContaining("the stores [1] have positions");
    }

    /** Store 2 responds to {@code /v1/import-dependencies} as release 0.2.0 does, which lacks that endpoint. */
    @Test
    void resyncMergesAStoreWithoutTheImportDependenciesEndpoint() throws IOException {
        sellItems(2, 1);
        restoreHubs();
        List<NodeId> rejectingNodes = new ArrayList<>();
        SimulatedAccess access = new SimulatedAccess(simulator) {
            @Override
            public Response sendRequest(NodeId node, String method, String target, Object body, Duration timeout)
                    throws IOException {
                if (isStore(node, 2) && target.startsWith("/v1/import-dependencies")) {
                    rejectingNodes.add(node);
                    return super.sendRequest(node, method, "/v1/unknown-endpoint", body, timeout);
                }
                return super.sendRequest(node, method, target, body, timeout);
            }
        };
        Salvage resync = new Salvage(access, STEP_TIMEOUT, _ -> {});

        resync.recoverImportDependencies(STORES);
        resync.restartStores(STORES, List.of());

        assertThat(rejectingNodes).isNotEmpty();
        simulator.runFor(SETTLE_TIME_MS);
        assertBalances(1);
    }

    @Test
    void cancelledFindKeepsItsFeedId() throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        long slice = client.await(Request.ofGet(STORE_NODES, "/v1/items/apple"))
                .get("slice")
                .asLong();
        postOperation(1, "/v1/sales", Map.of("lines", createLines(slice + 1), "goods_in_hand", true));
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(callHub("GET", "/v1/feed?sources=hub", null).findValuesAsString("reason"))
                .contains("found_cancelled");
        List<String> ids = listHubFeedIds();
        restoreHubs();

        salvage.restartStores(STORES, List.of());
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listHubFeedIds()).containsExactlyInAnyOrderElementsOf(ids);
    }

    @ParameterizedTest
    @CsvSource({"0, 50", "0, 30", "0, 70", "100, 50", "100, 70"})
    void repeatedStockImportThatFollowedADeliveryHasItsOriginalEffect(int unlocated, int stock) throws IOException {
        importTea(unlocated);
        simulator.runFor(UPLOAD_TIME_MS);
        backUpHubs();
        deliverTea();
        Map<String, ?> rows = Map.of("rows", List.of(Map.of("store", 1, "sku", "tea", "stock", stock)));
        callHub("POST", "/v1/imports/stock", rows);
        simulator.runFor(SETTLE_TIME_MS);
        JsonNode expected = callHub("GET", "/v1/items/tea", null);
        restoreHubs();

        salvage.recoverImportDependencies(STORES);
        callHub("POST", "/v1/imports/stock", rows);
        salvage.restartStores(STORES, List.of());

        JsonNode item = callHub("GET", "/v1/items/tea", null);
        assertThat(List.of("on_hand", "unlocated", "debt"))
                .allSatisfy(field -> assertThat(item.required(field)).as(field).isEqualTo(expected.get(field)));
        assertThat(client.await(Request.ofGet(STORE_NODES, "/v1/items/tea"))
                        .get("stock")
                        .asLong())
                .isEqualTo(stock);
        assertCleanAudit();
    }

    @Test
    void repeatedAccountImportSkipsAnAccountThatWasSignedUp() throws IOException {
        postOperation(1, "/v1/accounts", Map.of("account", "77"));
        postOperation(1, "/v1/sales", Map.of("lines", List.of(), "account", "77", "earn_points", 100));
        Map<String, ?> rows = Map.of("rows", List.of(Map.of("account", "77", "points", 100)));
        callHub("POST", "/v1/imports/accounts", rows);
        restoreHubs();

        salvage.recoverImportDependencies(STORES);
        callHub("POST", "/v1/imports/accounts", rows);
        salvage.restartStores(STORES, List.of());

        assertThat(callHub("GET", "/v1/accounts/77", null).get("balance").asLong())
                .isEqualTo(100);
        assertThat(listDiscrepancies()).isEmpty();
        assertCleanAudit();
    }

    @Test
    void repeatedProductImportSkipsAnItemThatHadADelivery() throws IOException {
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
        simulator.runFor(UPLOAD_TIME_MS);
        backUpHubs();
        deliverTea();
        importTea(50);
        restoreHubs();

        salvage.recoverImportDependencies(STORES);
        importTea(50);
        salvage.restartStores(STORES, List.of());

        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(50);
    }

    @Test
    void repeatedProductImportAppliesARowThatPrecededADelivery() throws IOException {
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
        simulator.runFor(UPLOAD_TIME_MS);
        backUpHubs();
        importTea(50);
        deliverTea();
        restoreHubs();

        salvage.recoverImportDependencies(STORES);
        importTea(50);
        salvage.restartStores(STORES, List.of());

        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(100);
    }

    @Test
    void repeatedStockRowOfAStoreThatTheResyncOmitsHasItsOriginalEffect() throws IOException {
        assertRepeatedRowRestatesDelivery(() -> {}, () -> salvage.recoverImportDependencies(List.of(2, 3)));
    }

    @Test
    void repeatedStockRowOfAStoreThatIsResyncedLaterHasItsOriginalEffect() throws IOException {
        assertRepeatedRowRestatesDelivery(() -> {}, () -> {
            salvage.restartStores(List.of(2, 3), List.of());
            salvage.recoverImportDependencies(List.of(1));
        });
    }

    @Test
    void stockRowThatIsRepeatedBeforeAResyncReachesItsStoreHasItsOriginalEffect() throws IOException {
        List<Integer> statuses = new ArrayList<>();
        assertRepeatedRowRestatesDelivery(() -> {}, () -> {
            statuses.add(sendRow("stock", Map.of("store", 1, "sku", "tea", "stock", 50)));
            salvage.recoverImportDependencies(STORES);
        });

        assertThat(statuses).containsExactly(409);
        assertThat(listUncertainNames("skus")).isEmpty();
    }

    @Test
    void productAndAccountRowsAreRefusedUntilAResyncHasReachedAStore() throws IOException {
        restoreAfterSkippedRows();
        assertThat(sendSkippedRows()).containsOnly(409);

        salvage.recoverImportDependencies(STORES);
        assertThat(sendSkippedRows()).containsOnly(200);
        salvage.recoverImportDependencies(STORES);
        salvage.restartStores(STORES, List.of());

        assertThat(callHub("GET", "/v1/accounts/77", null).get("balance").asLong())
                .isEqualTo(100);
        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(50);
        assertThat(listUncertainNames("skus")).isEmpty();
        assertThat(listUncertainNames("accounts")).isEmpty();
    }

    @Test
    void productAndAccountRowsThatDependedOnAStoppedStoreAreNamed() throws IOException {
        restoreAfterSkippedRows();

        repeatRowsWithoutStore(this::sendSkippedRows);

        assertThat(listUncertainNames("skus")).containsExactly("tea");
        assertThat(listUncertainNames("accounts")).containsExactly("77");
    }

    @Test
    void stockRowOfAStoppedStoreIsNamedUntilARecount() throws IOException {
        repeatStockRowWithoutStore();
        assertThat(listUncertainNames("skus")).containsExactly("tea");

        postOperation(1, "/v1/counts", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 50))));
        simulator.runFor(UPLOAD_TIME_MS);

        assertThat(listUncertainNames("skus")).isEmpty();
        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(50);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void stockRowOfAStoppedStoreHasItsOriginalEffect() throws IOException {
        repeatStockRowWithoutStore();

        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(50);
    }

    @Test
    void stockRowBeforeTheFirstReportAfterAMoveIsNotNamed() throws IOException {
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> node.role() == NodeId.Role.HUB);
        simulator.runFor(SETTLE_TIME_MS);
        backUpHubs();
        restoreHubs();

        assertThat(sendRow("stock", Map.of("store", 1, "sku", "apple", "stock", 50)))
                .isEqualTo(200);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listUncertainNames("skus")).isEmpty();
    }

    /** The store receives 50 units before its cut, and 50 in it. The row precedes the first delivery, or follows the cut. */
    @ParameterizedTest
    @CsvSource({"0, 30, false", "0, 70, false", "100, 70, false", "0, 50, true", "0, 0, true", "100, 30, true"})
    void repeatedStockRowOfAStoreThatWasCutOffHasItsOriginalEffect(int unlocated, long stock, boolean isReceived)
            throws IOException {
        importTea(unlocated);
        simulator.runFor(UPLOAD_TIME_MS);
        backUpHubs();
        Map<String, ?> row = Map.of("store", 1, "sku", "tea", "stock", stock);
        if (isReceived) {
            sendRow("stock", row);
        }
        deliverTea();
        SimulatedNetwork.Cut cut = cutStore();
        sendRow("stock", row);
        adjustItem("shipment");
        deliverTea();
        long expected =
                Math.max(0, unlocated - Math.max(0, isReceived ? stock : stock - 50)) + stock + (isReceived ? 100 : 50);
        restoreHubs();
        cut.heal();

        salvage.recoverImportDependencies(STORES);
        sendRow("stock", row);
        salvage.recoverImportDependencies(STORES);
        salvage.restartStores(STORES, List.of());

        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(expected);
        assertThat(listUncertainNames("skus")).hasSize(isReceived ? 0 : 1);
        assertCleanAudit();
    }

    @Test
    void repeatedStockRowOfWhichNoStoreHasHeardHasItsOriginalEffect() throws IOException {
        List<SimulatedNetwork.Cut> cuts = new ArrayList<>();
        assertRepeatedRowRestatesDelivery(
                () -> cuts.add(simulator.getNetwork().isolate(node -> node.role() == NodeId.Role.HUB)), () -> {
                    cuts.getFirst().heal();
                    salvage.recoverImportDependencies(STORES);
                });
    }

    private void repeatStockRowWithoutStore() throws IOException {
        importTea(0);
        simulator.runFor(UPLOAD_TIME_MS);
        backUpHubs();
        deliverTea();
        Map<String, ?> row = Map.of("store", 1, "sku", "tea", "stock", 50);
        sendRow("stock", row);
        restoreHubs();
        repeatRowsWithoutStore(() -> sendRow("stock", row));
    }

    /** Runs {@code repetition} while store 1 is stopped, and then resyncs all stores. */
    private void repeatRowsWithoutStore(Runnable repetition) {
        STORE_NODES.forEach(node -> simulator.getHost(node).crash());
        salvage.recoverImportDependencies(List.of(2, 3));
        repetition.run();
        STORE_NODES.forEach(cluster::startNode);
        simulator.runFor(SETTLE_TIME_MS);
        salvage.recoverImportDependencies(STORES);
        salvage.restartStores(STORES, List.of());
    }

    private void restoreAfterSkippedRows() throws IOException {
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
        simulator.runFor(UPLOAD_TIME_MS);
        backUpHubs();
        deliverTea();
        postOperation(1, "/v1/accounts", Map.of("account", "77"));
        postOperation(1, "/v1/sales", Map.of("lines", List.of(), "account", "77", "earn_points", 100));
        sendSkippedRows();
        restoreHubs();
    }

    private List<Integer> sendSkippedRows() {
        return List.of(
                sendRow("products", Map.of("sku", "tea", "name", "Tea", "unit", "each", "stock", 50)),
                sendRow("accounts", Map.of("account", "77", "points", 100)));
    }

    /** Returns the status. */
    private int sendRow(String subject, Map<String, ?> row) {
        return client.awaitAnswer(
                        Request.ofWrite(HUB_NODES, "POST", "/v1/imports/" + subject, Map.of("rows", List.of(row))))
                .status();
    }

    private List<String> listUncertainNames(String subject) {
        return callHub("GET", "/v1/resync", null)
                .path("uncertain_" + subject)
                .valueStream()
                .map(JsonNode::asString)
                .toList();
    }

    @Test
    void repeatedStockRowThatItsStoreNeverReceivedHasItsOriginalEffect() throws IOException {
        assertMissedRowRestatesDelivery(() -> salvage.recoverImportDependencies(STORES));
    }

    /** The resync begins before the store's periodic commit of its merged position. */
    @Test
    void stockRowThatIsRepeatedSoonAfterACutHasItsOriginalEffect() throws IOException {
        importTea(0);
        simulator.runFor(UPLOAD_TIME_MS);
        backUpHubs();
        deliverTea();
        SimulatedNetwork.Cut cut = cutStore();
        Map<String, ?> row = Map.of("store", 1, "sku", "tea", "stock", 50);
        sendRow("stock", row);
        simulator.runFor(UPLOAD_TIME_MS);
        restoreBackups(listHubNodes(), backups);
        cut.heal();
        simulator.runFor(2 * UPLOAD_TIME_MS);

        runCatalogResync(STORES);
        assertThat(sendRow("stock", row)).isEqualTo(200);
        salvage.restartStores(STORES, List.of());

        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(50);
    }

    @Test
    void missedStockRowHasItsOriginalEffectIfItsStoreAnswersOnlyTheSecondResync() throws IOException {
        assertMissedRowRestatesDelivery(() -> {
            runWithStoppedStores(List.of(1), () -> runCatalogResync(List.of(2, 3)));
            runCatalogResync(STORES);
        });
    }

    @Test
    void missedStockRowHasItsOriginalEffectIfTheResyncSelectsOnlyItsStore() throws IOException {
        assertMissedRowRestatesDelivery(() -> runCatalogResync(List.of(1)));
    }

    @Test
    void missedStockRowHasItsOriginalEffectIfTheOtherStoresAnswerOnlyTheSecondResync() throws IOException {
        assertMissedRowRestatesDelivery(() -> {
            runWithStoppedStores(List.of(2, 3), () -> runCatalogResync(List.of(1)));
            runCatalogResync(List.of(2, 3));
        });
    }

    @Test
    void stockRowThatFollowedAnUncommittedAcknowledgementIsNamed() throws IOException {
        repeatStockRowOfCrashedStore();

        assertThat(listUncertainNames("skus")).containsExactly("tea");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void stockRowThatFollowedAnUncommittedAcknowledgementHasItsOriginalEffect() throws IOException {
        repeatStockRowOfCrashedStore();

        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(50);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void productAndAccountRowsThatDependedOnAStoppedLogAreNamed(boolean isRebuilt) throws IOException {
        restoreAfterSkippedRows();
        STORE_NODES.forEach(node -> simulator.getHost(node).crash());
        runCatalogResync(List.of(2, 3));
        sendSkippedRows();

        if (isRebuilt) {
            rebuildStore(copyLogs());
        } else {
            salvage.mergeStoppedStores(List.of(1), copyLogs());
        }

        assertThat(listUncertainNames("skus")).containsExactly("tea");
        assertThat(listUncertainNames("accounts")).containsExactly("77");
    }

    /** Store 1 crashes before it commits the merged position of its delivery. */
    private void repeatStockRowOfCrashedStore() throws IOException {
        importTea(0);
        simulator.runFor(UPLOAD_TIME_MS);
        backUpHubs();
        deliverTea();
        STORE_NODES.forEach(node -> simulator.getHost(node).crash());
        Map<String, ?> row = Map.of("store", 1, "sku", "tea", "stock", 50);
        sendRow("stock", row);
        restoreHubs();
        STORE_NODES.forEach(cluster::startNode);
        simulator.runFor(SETTLE_TIME_MS);
        runCatalogResync(STORES);
        sendRow("stock", row);
        salvage.restartStores(STORES, List.of());
    }

    private void runCatalogResync(List<Integer> stores) {
        salvage.recoverImportDependencies(stores);
        salvage.takeLostHubChangeCount(stores);
    }

    private void runWithStoppedStores(List<Integer> stores, Runnable step) {
        List<NodeId> nodes = stores.stream()
                .flatMap(store -> ApiClient.getStoreNodes(store).stream())
                .toList();
        nodes.forEach(node -> simulator.getHost(node).crash());
        step.run();
        nodes.forEach(cluster::startNode);
        simulator.runFor(SETTLE_TIME_MS);
    }

    private void assertMissedRowRestatesDelivery(Runnable beforeRepetition) throws IOException {
        List<SimulatedNetwork.Cut> cuts = new ArrayList<>();
        assertRepeatedRowRestatesDelivery(() -> cuts.add(cutStore()), () -> {
            cuts.getFirst().heal();
            beforeRepetition.run();
        });
    }

    private void assertRepeatedRowRestatesDelivery(Runnable beforeImport, Runnable beforeRepetition)
            throws IOException {
        importTea(0);
        simulator.runFor(UPLOAD_TIME_MS);
        backUpHubs();
        deliverTea();
        beforeImport.run();
        Map<String, ?> rows = Map.of("rows", List.of(Map.of("store", 1, "sku", "tea", "stock", 50)));
        callHub("POST", "/v1/imports/stock", rows);
        restoreHubs();

        beforeRepetition.run();
        callHub("POST", "/v1/imports/stock", rows);
        salvage.recoverImportDependencies(STORES);
        salvage.restartStores(STORES, List.of());

        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(50);
    }

    @Test
    void repeatedStockImportKeepsItsFeedId() throws IOException {
        Map<String, ?> rows = Map.of("rows", List.of(Map.of("store", 1, "sku", "apple", "stock", 50)));
        callHub("POST", "/v1/imports/stock", rows);
        List<String> ids = listHubFeedIds();
        restoreHubs();

        salvage.recoverImportDependencies(STORES);
        callHub("POST", "/v1/imports/stock", rows);

        assertThat(listHubFeedIds()).containsExactlyInAnyOrderElementsOf(ids);
    }

    @Test
    void stockImportIsAcceptedBeforeARebuiltStoreConnects() {
        STORE_NODES.forEach(this::destroyNode);
        simulator.runFor(SETTLE_TIME_MS);
        salvage.rebuildStores(List.of(1), List.of());

        callHub("POST", "/v1/imports/stock", Map.of("rows", List.of(Map.of("store", 1, "sku", "apple", "stock", 50))));

        assertThat(callHub("GET", "/v1/items/apple", null).get("unlocated").asLong())
                .isEqualTo(8_950);
    }

    @Test
    void signupThatOnlyACutOffStoreKnowsIsNotAcceptedTwice() throws IOException {
        Map<String, ?> signup = Map.of("account", "77");
        postOperation(1, "/v1/accounts", signup);
        cutStore();
        restoreHubs();
        salvage.restartStores(List.of(2, 3), List.of());

        assertThat(client.awaitAnswer(createWrite(2, "/v1/accounts", signup)).status())
                .isNotEqualTo(201);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void signupIsNotAcceptedTwiceAlthoughNoReachableStoreIsAhead() throws IOException {
        SimulatedNetwork.Cut otherCut = simulator.getNetwork().isolate(node -> isStore(node, 2) || isStore(node, 3));
        postOperation(1, "/v1/accounts", Map.of("account", "77"));
        cutStore();
        restoreHubs();
        otherCut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(client.awaitAnswer(createWrite(2, "/v1/accounts", Map.of("account", "77")))
                        .status())
                .isEqualTo(409);
    }

    /** No reachable store is ahead of the backup, so the shards are in the same state as after a move. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void itemThatOnlyACutOffStoreKnowsIsNotReplaced() throws IOException {
        assertItemOfPartitionedStoreIsKept();
    }

    @Test
    void itemThatOnlyACutOffStoreKnowsIsNotReplacedIfAnotherStoreIsAhead() throws IOException {
        sellItems(2, 1);
        simulator.runFor(UPLOAD_TIME_MS);

        assertItemOfPartitionedStoreIsKept();
    }

    private void assertItemOfPartitionedStoreIsKept() throws IOException {
        SimulatedNetwork.Cut otherCut = simulator.getNetwork().isolate(node -> isStore(node, 2) || isStore(node, 3));
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
        simulator.runFor(UPLOAD_TIME_MS);
        postOperation(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 8))));
        SimulatedNetwork.Cut cut = cutStore();
        restoreHubs();
        otherCut.heal();
        for (String sku : List.of("coffee", "cocoa", "mate", "chai")) {
            client.awaitAnswer(Request.ofWrite(HUB_NODES, "PUT", "/v1/items/" + sku, Map.of("name", sku)));
        }
        cut.heal();
        callHub("PUT", "/v1/items/tea?recovered=true", Map.of("name", "Tea"));

        assertThatCode(() -> salvage.restartStores(STORES, List.of())).doesNotThrowAnyException();

        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(8);
    }

    @Test
    void feedDeliversASaleAtAPositionThatTheBackupHadMergedButNotArchived() throws IOException {
        SimulatedNetwork.Cut uploadCut = blockUploads();
        Map<NodeId, SimulatedDisk> storeBackups = createBackups(STORE_NODES);
        sellItems(1, 1);
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        backUpHubs();
        uploadCut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        readFeed("");
        SimulatedNetwork.Cut cut = cutStore();
        restoreHubs();
        restoreBackups(STORE_NODES, storeBackups);
        sellItems(1, 1);
        SimulatedNetwork.Cut reportCut = blockReports();
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);
        reportCut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        salvage.restartStores(STORES, List.of());
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listArchivedSequences()).containsExactly(3L);
        assertThat(readFeed(""))
                .map(entry -> entry.at("/data/sequence").asInt())
                .contains(3);
    }

    @Test
    void moveKeepsAFeedCursor() throws IOException {
        assertMoveKeepsFeedCursor();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void moveKeepsAFeedCursorAlthoughOneHubsArchiveLags() throws IOException {
        blockArchives(List.of(NodeId.ofHub(3, 1), NodeId.ofHub(3, 2)));

        assertMoveKeepsFeedCursor();
    }

    private void assertMoveKeepsFeedCursor() throws IOException {
        sellItems(1, 1);
        adjustItem("shipment");
        simulator.runFor(SETTLE_TIME_MS);
        readFeed("");
        backUpHubs();
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(client.awaitAnswer(Request.ofGet(HUB_NODES, "/v1/feed?after=" + feedCursor))
                        .status())
                .isEqualTo(200);
    }

    @Test
    void repeatedAdjustmentKeepsItsFeedId() throws IOException {
        adjustItem("shipment");
        List<String> ids = listHubFeedIds();
        restoreHubs();

        adjustItem("shipment");

        assertThat(listHubFeedIds()).containsExactlyInAnyOrderElementsOf(ids);
    }

    @Test
    void staleFeedDeliversTheAdjustmentsOfTheRestoredLedger() throws IOException {
        adjustItem("lost");
        simulator.runFor(UPLOAD_TIME_MS);
        readFeed("&consistency=stale");
        restoreHubs();
        salvage.restartStores(STORES, List.of());

        adjustItem("new");
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(readFeed("&consistency=stale"))
                .flatMap(entry -> entry.findValuesAsString("idempotency_key"))
                .contains("new");
    }

    @Test
    void feedDeliversASaleOfARolledBackStore() throws IOException {
        Map<NodeId, SimulatedDisk> storeBackups = createBackups(STORE_NODES);
        sellItems(1, 1);
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        readFeed("");
        SimulatedNetwork.Cut cut = cutStore();
        restoreHubs();
        restoreBackups(STORE_NODES, storeBackups);
        sellItems(1, 1);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        salvage.restartStores(STORES, List.of());
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listArchivedSequences()).containsExactly(3L);
        assertThat(readFeed(""))
                .map(entry -> entry.at("/data/sequence").asInt())
                .contains(3);
    }

    /** The first sale is in neither the backup nor the log of the rebuilt store 1. */
    private void resyncWithMissingPositions() throws IOException {
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        rebuildStore(List.of());
        sellItems(1, 10);
        restoreHubs();
        salvage.restartStores(STORES, List.of());
    }

    private void importTea(int stock) {
        callHub(
                "POST",
                "/v1/imports/products",
                Map.of("rows", List.of(Map.of("sku", "tea", "name", "Tea", "unit", "each", "stock", stock))));
    }

    private void deliverTea() {
        postOperation(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 50))));
        simulator.runFor(UPLOAD_TIME_MS);
    }

    /** Returns the entries after {@code feedCursor}, which also follows a 409. */
    private List<JsonNode> readFeed(String querySuffix) {
        List<JsonNode> entries = new ArrayList<>();
        for (int pageCount = 0; pageCount < 5; pageCount++) {
            JsonNode page = client.awaitAnswer(Request.ofGet(HUB_NODES, "/v1/feed?after=" + feedCursor + querySuffix))
                    .body();
            feedCursor = page.required("cursor").asString();
            page.path("entries").forEach(entries::add);
        }
        return entries;
    }

    private List<String> listHubFeedIds() {
        return callHub("GET", "/v1/feed?sources=hub", null).findValuesAsString("id");
    }

    private void restoreHubs() throws IOException {
        simulator.runFor(UPLOAD_TIME_MS);
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);
    }
}
