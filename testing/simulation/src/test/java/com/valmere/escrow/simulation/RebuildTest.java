package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulation.ApiClient.Answer;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The rebuild of a lost store, and the restore of the hubs from a backup. */
class RebuildTest extends SalvageFixture {
    @Test
    void rebuildMergesUnreportedOperationsAndRunsTheirQueuedChargeOnce() throws IOException {
        postOperation(1, "/v1/supplier-charges", Map.of("supplier", "dairy", "amount", 10));
        simulator.runFor(2_000);
        SimulatedNetwork.Cut filter = blockReports();
        Request sale =
                createWrite(1, "/v1/sales", Map.of("lines", createLines(5), "account", ACCOUNT, "earn_points", 3));
        client.await(sale);
        postOperation(1, "/v1/supplier-charges", Map.of("supplier", "bakery", "amount", 20));
        simulator.runFor(3_000);
        assertThat(getSold()).isZero();

        rebuildFromDisks(filter);

        Answer retry = client.awaitAnswer(sale);
        assertThat(retry.status()).isEqualTo(410);
        assertThat(getSold()).isEqualTo(5);
        assertThat(callHub("GET", "/v1/accounts/" + ACCOUNT, null)
                        .get("balance")
                        .asInt())
                .isEqualTo(1_003);
        assertThat(supplierRequestCount).isEqualTo(2);
        sellItems(1, 8_995);
        assertThat(client.awaitAnswer(createWrite(2, "/v1/sales", Map.of("lines", createLines(1))))
                        .status())
                .isEqualTo(409);
        assertCleanAudit();
    }

    @Test
    void aRebuiltStoreRefusesASaleThatItsVoidOvertook() throws IOException {
        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", 2)));
        Request sale = createSale(5);
        simulator.runFor(UPLOAD_TIME_MS);

        rebuildStore(List.of());

        assertThat(client.awaitAnswer(sale).body().path("code").asString("")).isEqualTo("voided");
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        assertBalances(1);
    }

    @Test
    void aRebuiltStoreRemembersAVoidForSevenDays() throws IOException {
        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "late", "sequence", 1)));
        for (int day = 0; day < 7; day++) {
            simulator.runFor(COMPACTION_TIME_MS);
            shiftWallClocks(cluster.getNodeIds(), 1);
            sellItems(1, 1);
        }
        simulator.runFor(UPLOAD_TIME_MS);

        rebuildStore(List.of());

        assertThat(sendLateSale(1)).isEqualTo(409);
    }

    @Test
    void aRebuiltStoreRejectsMoreVoidedSalesThanItsSeedLists() throws IOException {
        int voidCount = 1_010;
        for (int sequence = 1; sequence <= voidCount; sequence++) {
            postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "late", "sequence", sequence)));
        }
        simulator.runFor(UPLOAD_TIME_MS);

        rebuildStore(List.of());

        assertThat(List.of(1, 10, 11, voidCount, voidCount + 1))
                .map(this::sendLateSale)
                .containsExactly(410, 410, 409, 409, 201);
    }

    @Test
    void rebuiltStoreRejectsTheSaleOfAPrunedVoid() throws IOException {
        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "late", "sequence", 1)));
        simulator.runFor(UPLOAD_TIME_MS);
        shiftWallClocks(cluster.getNodeIds(), 10);
        assertThat(pruneHistory(7)).isOne();
        simulator.runFor(COMPACTION_TIME_MS);

        rebuildStore(List.of());

        assertThat(sendLateSale(1)).isIn(409, 410);
    }

    private int sendLateSale(int sequence) {
        Map<String, ?> body = Map.of("till", "late", "sequence", sequence, "lines", createLines(1));
        return client.awaitAnswer(Request.ofWrite(STORE_NODES, "POST", "/v1/sales", body))
                .status();
    }

    @Test
    void aRebuiltStoreDoesNotApplyAPrunedSaleAgain() throws IOException {
        Request sale = createWrite(1, "/v1/sales", Map.of("lines", createLines(5)));
        client.await(sale);
        simulator.runFor(3_000);
        shiftWallClocks(cluster.getNodeIds(), 10);
        assertThat(pruneHistory(7)).isOne();
        simulator.runFor(COMPACTION_TIME_MS);

        rebuildStores(List.of(1), () -> {});

        assertThat(client.awaitAnswer(sale).status()).isEqualTo(410);
    }

    @Test
    void rebuildListsTheGapOfOperationsThatWereMergedButNotArchived() throws IOException {
        sellItems(1, 1);
        simulator.runFor(3_000);
        SimulatedNetwork.Cut filter = blockUploads();
        postOperation(1, "/v1/gift-cards", Map.of("amount", 500));
        long lostPosition = sellItems(1, 5).get("position").asLong();
        simulator.runFor(3_000);

        rebuildStores(List.of(1), filter::heal);

        assertThat(getSold()).isEqualTo(6);
        assertThat(listDiscrepancies()).singleElement().satisfies(gap -> {
            assertThat(gap.get("archived_position").asLong()).isEqualTo(1);
            assertThat(gap.get("merged_position").asLong()).isEqualTo(lostPosition);
            assertThat(gap.get("is_booked").asBoolean()).isFalse();
        });
        assertThat(runAudit("").findValuesAsString("difference_count")).containsExactly("0", "0", "0");
        runAudit("?book_gaps=1");
        sellItems(1, 2);
        assertCleanAudit();
        assertThat(listDiscrepancies().getFirst().get("is_booked").asBoolean()).isTrue();
    }

    @Test
    void rebuildCompensatesAnUnreportedSaleOfStockThatWasWrittenOff() throws IOException {
        SimulatedNetwork.Cut filter = blockReports();
        writeOffAllStock();
        sellItems(1, 5);
        simulator.runFor(3_000);

        rebuildFromDisks(filter);

        assertThat(callHub("GET", "/v1/compensations", null).findValuesAsString("quantity"))
                .containsExactly("5");
        assertThat(getSold()).isEqualTo(5);
        assertCleanAudit();
    }

    @Test
    void theAuditPassesOnceTheHistoryOfARetiredStoreIsEnded() {
        blockUploads();
        sellItems(1, 5);
        simulator.runFor(3_000);

        retireLostStore();

        runAudit("?book_gaps=1");
        assertThat(getSold()).isEqualTo(5);
        assertCleanAudit();
    }

    @Test
    void endingTheHistoryOfARetiredStoreCompensatesItsUnreportedOverrun() {
        blockReports();
        writeOffAllStock();
        sellItems(1, 5);
        simulator.runFor(3_000);

        List<StoppedLog> logs = copyLogs();
        retireLostStore();
        salvage.rebuildStores(List.of(1), logs);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(callHub("GET", "/v1/compensations", null).findValuesAsString("quantity"))
                .containsExactly("5");
        assertThat(getSold()).isEqualTo(5);
        assertCleanAudit();
    }

    @Test
    void aStoreThatIsFormattedWithoutARebuildRecordsNothing() throws IOException {
        sellItems(1, 1);
        simulator.runFor(3_000);
        assertThat(client.awaitAnswer(Request.ofWrite(HUB_NODES, "POST", "/internal/stores/1/rebuild", null))
                        .status())
                .isEqualTo(409);
        destroyStore(1);

        cluster.startNewNodes(ApiClient.getStoreNodes(1));
        List<Answer> answers = new ArrayList<>();
        client.send(createWrite(1, "/v1/deliveries", Map.of("lines", createLines(1))), answers::add);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(answers).isEmpty();
        assertThat(client.await(Request.ofGet(ApiClient.getStoreNodes(1), "/v1/status"))
                        .get("position")
                        .asLong())
                .isZero();
    }

    /** Its next sales would take positions that the hubs have merged, and so would never reach the ledger. */
    @Test
    void aStoreThatIsRestoredFromABackupRecordsNothingUntilItIsRebuilt() throws IOException {
        List<NodeId> storeNodes = ApiClient.getStoreNodes(1);
        Map<NodeId, SimulatedDisk> backups = createBackups(storeNodes);
        sellItems(1, 1);
        sellItems(1, 1);
        simulator.runFor(3_000);
        restoreBackups(storeNodes, backups);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(sendSaleOnce().status()).isEqualTo(503);

        rebuildStores(List.of(1), () -> {});
        sellItems(1, 1);
        simulator.runFor(3_000);
        assertThat(getSold()).isEqualTo(3);
        assertCleanAudit();
    }

    @Test
    void aRestoredStoreThatPassesTheCursorDuringACutStopsWhenItReachesTheHubs() throws IOException {
        SimulatedNetwork.Cut cut = restoreOldCopyInCut(1);
        sellItems(1, 10);
        sellItems(1, 100);

        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(sendSaleOnce().status()).isEqualTo(503);
        assertThat(getSold()).isEqualTo(1);
        assertThat(listUnmergedQuantities()).containsExactly("10", "100");
        rebuildStore(copyLogs());
        sellItems(1, 1);
        simulator.runFor(3_000);
        assertThat(getSold()).isEqualTo(112);
        assertThat(listDiscrepancies())
                .map(entry -> entry.get("kind").asString())
                .containsOnly("history_gap");
        assertCleanAudit();
    }

    @Test
    void aRestoredStoreThatIsBehindTheCursorReportsItsSales() throws IOException {
        SimulatedNetwork.Cut cut = restoreOldCopyInCut(2);
        sellItems(1, 10);

        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listUnmergedQuantities()).containsExactly("10");
        assertThat(listDiscrepancies()).singleElement().satisfies(range -> {
            assertThat(range.get("store").asInt()).isOne();
            assertThat(range.get("after_position").asLong()).isZero();
            assertThat(range.get("last_position").asLong()).isOne();
        });
    }

    /** Its slices are back in the pool, and no shard will merge its sales. */
    @Test
    void aCutOffStoreStopsSellingWhenItLearnsThatItWasRebuilt() {
        SimulatedNetwork.Cut cut = blockReports();
        callHub("POST", "/internal/stores/1/rebuild", null);
        cut.heal();
        simulator.runFor(3_000);

        assertThat(sendSaleOnce().status()).isEqualTo(503);
    }

    @Test
    @WithoutRepository
    void hubsRestoredFromABackupRegainEveryOperationFromTheStores() throws IOException {
        sellItems(1, 1);
        simulator.runFor(3_000);
        List<NodeId> hubNodes = cluster.getNodeIds().stream()
                .filter(node -> node.role() == NodeId.Role.HUB)
                .toList();
        Map<NodeId, SimulatedDisk> backups = createBackups(hubNodes);
        String code = postOperation(2, "/v1/gift-cards", Map.of("amount", 500))
                .get("code")
                .asString();
        postOperation(
                1, "/v1/sales", Map.of("lines", createLines(5_000), "gift_card", Map.of("code", code, "amount", 30)));
        postOperation(3, "/v1/accounts", Map.of("account", "99"));
        adjustItem("after-the-backup");
        String feedCursor =
                callHub("GET", "/v1/feed?sources=hub", null).get("cursor").asString();
        simulator.runFor(3_000);

        restoreBackups(hubNodes, backups);
        simulator.runFor(2 * SETTLE_TIME_MS);
        rebuildStores(List.of(1, 2, 3), () -> {});

        assertThat(getSold()).isEqualTo(5_001);
        adjustItem("after-the-restore");
        Answer refusal = client.awaitAnswer(Request.ofGet(HUB_NODES, "/v1/feed?after=" + feedCursor));
        assertThat(refusal.status()).isEqualTo(409);
        assertThat(callHub(
                                "GET",
                                "/v1/feed?after=" + refusal.body().get("cursor").asString(),
                                null)
                        .findValuesAsString("idempotency_key"))
                .containsExactly("after-the-restore");
        assertThat(client.await(Request.ofWrite(
                                ApiClient.getStoreNodes(3), "POST", "/v1/gift-cards/lookup", Map.of("code", code)))
                        .get("balance")
                        .asInt())
                .isEqualTo(470);
        assertThat(callHub("GET", "/v1/accounts/99", null).get("balance").asInt())
                .isZero();
        assertThat(callHub("GET", "/v1/compensations", null).get("compensations"))
                .isEmpty();
        assertCleanAudit();
    }

    /** Replaces store 1 by a copy that lacks its last {@code saleCount} sales. */
    private SimulatedNetwork.Cut restoreOldCopyInCut(int saleCount) throws IOException {
        List<NodeId> storeNodes = ApiClient.getStoreNodes(1);
        Map<NodeId, SimulatedDisk> backups = createBackups(storeNodes);
        for (int i = 0; i < saleCount; i++) {
            sellItems(1, 1);
        }
        simulator.runFor(3_000);
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(storeNodes::contains);
        restoreBackups(storeNodes, backups);
        return cut;
    }

    private List<String> listUnmergedQuantities() {
        return client.await(Request.ofGet(ApiClient.getStoreNodes(1), "/v1/unmerged-operations"))
                .get("operations")
                .valueStream()
                .map(sale -> sale.get("lines").get(0).get("quantity").asString())
                .toList();
    }

    private HttpResponse sendSaleOnce() {
        Object body =
                createWrite(1, "/v1/sales", Map.of("lines", createLines(1))).body();
        return simulator.await(
                simulator.getHost(NodeId.ofStore(1, 1)).sendPost("/v1/sales", Json.MAPPER.writeValueAsString(body)));
    }

    /** Sends the hub request twice, as a client does after a lost reply. */
    private void rebuildStores(List<Integer> stores, Runnable onLost) throws IOException {
        stores.forEach(this::destroyStore);
        simulator.runFor(SETTLE_TIME_MS);
        onLost.run();
        for (int store : stores) {
            callHub("POST", "/internal/stores/" + store + "/rebuild", null);
            callHub("POST", "/internal/stores/" + store + "/rebuild", null);
        }
        for (int store : stores) {
            cluster.startNewNodes(ApiClient.getStoreNodes(store));
        }
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(callHub("GET", "/v1/stores", null).findValuesAsString("mode"))
                .containsOnly("connected");
    }

    private void rebuildFromDisks(SimulatedNetwork.Cut filter) throws IOException {
        List<StoppedLog> logs = copyLogs();
        destroyStore(1);
        filter.heal();
        rebuildStore(logs);
    }

    private void retireLostStore() {
        destroyStore(1);
        callHub("POST", "/v1/stores/1/retire", Map.of("force", true));
        callHub("POST", "/internal/stores/1/rebuild", null);
        callHub("POST", "/internal/stores/1/rebuild", null);
        simulator.runFor(SETTLE_TIME_MS);
    }

    private void writeOffAllStock() {
        client.await(new Request(
                HUB_NODES,
                "POST",
                "/v1/items/apple/adjustments",
                Map.of("Idempotency-Key", "fire"),
                Map.of("quantity", -9_000, "reason", "fire")));
    }

    private void destroyStore(int store) {
        ApiClient.getStoreNodes(store).stream().map(simulator::getHost).forEach(host -> {
            host.crash();
            host.wipeDisk();
        });
    }

    private long getSold() {
        return callHub("GET", "/v1/items/apple", null).get("sold").asLong();
    }
}
