package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.hub.outbox.Receiver;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** The README's known issues of counts and overruns. Each test asserts the right outcome. */
class StockKnownIssuesTest extends SalvageFixture {
    @Override
    Receiver getCompensationWebhook() {
        return new Receiver(URI.create("http://webhook.test"), 0);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void countCorrectedAfterASaleKeepsTheUnlocatedStock() {
        countItem(1, "apple", 12_000);
        sellItems(1, 1);

        countItem(1, "apple", 11);

        assertThat(callHub("GET", "/v1/items/apple", null).get("on_hand").asLong())
                .isEqualTo(8_999);
    }

    @Test
    void countCorrectedAfterASaleReportsTheUncertainAdjustment() {
        countItem(1, "apple", 12_000);
        sellItems(1, 1);
        assertThat(callHub("GET", "/v1/items/apple", null).has("uncertain_adjustment"))
                .isFalse();

        countItem(1, "apple", 11);

        JsonNode item = callHub("GET", "/v1/items/apple", null);
        assertThat(item.get("on_hand").asLong()
                        + item.get("uncertain_adjustment").asLong())
                .isEqualTo(8_999);
    }

    @Test
    void countOfZeroKeepsTheDebtOfABackorder() {
        createHeaters();
        oversellHeaters();

        STORES.forEach(store -> countItem(store, "heater", 0));

        assertThat(callHub("GET", "/v1/items/heater", null).get("debt").asLong())
                .isEqualTo(2);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void overrunKeepsItsCompensationIdAfterARestore() throws IOException {
        createHeaters();
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        oversellHeaters();
        List<String> ids = listCompensationIds();
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);

        salvage.restartStores(STORES, List.of());
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listCompensationIds()).isEqualTo(ids);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void overrunKeepsItsFeedIdAndNoticeKeyAfterASecondRestore() throws IOException {
        restoreAndResync(createBackups(listHubNodes()));
        createHeaters();
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        oversellHeaters();
        List<String> ids = listFeedIdsAndNoticeKeys();

        restoreAndResync(backups);

        assertThat(listFeedIdsAndNoticeKeys()).containsExactlyInAnyOrderElementsOf(ids);
    }

    @Test
    void newOverrunDoesNotTakeTheIdOfAnEqualOneThatTheResyncOmits() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(cluster.getNodeIds());
        createHeaters();
        oversellHeaters();
        List<String> lostIds = listCompensationIds();

        restoreAndResync(backups);
        createHeaters();
        oversellHeaters();

        assertThat(listCompensationIds()).doesNotContainAnyElementsOf(lostIds);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void twoOverrunsOfOneAccountKeepTheirIdsAfterARestore() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        List<SimulatedNetwork.Cut> cuts = List.of(redeemInCut(3), redeemInCut(2));
        redeemPoints(1, 995);
        for (SimulatedNetwork.Cut cut : cuts) {
            cut.heal();
            simulator.runFor(SETTLE_TIME_MS);
        }
        List<String> ids = listCompensationIds();

        restoreAndResync(backups);

        assertThat(listCompensationIds()).containsExactlyInAnyOrderElementsOf(ids);
    }

    @Test
    void unmergedOverdraftDoesNotTakeTheIdOfARepaidOne() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        overdrawAccount();
        List<String> lostIds = listCompensationIds();
        postOperation(1, "/v1/sales", Map.of("lines", List.of(), "account", ACCOUNT, "earn_points", 1_010));
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut cut = redeemInCut(2);
        redeemPoints(1, 1_000);

        assertThat(listIdsAfterRestoreInCut(backups, cut)).hasSize(1).doesNotContainAnyElementsOf(lostIds);
    }

    @Test
    void unmergedOverrunDoesNotTakeTheIdOfOneThatADeliveryRepaid() throws IOException {
        assertSecondOverrunHasAnotherId("/v1/deliveries", "/v1/sales");
    }

    @Test
    void unmergedOverrunDoesNotTakeTheIdOfOneThatAReturnRepaid() throws IOException {
        assertSecondOverrunHasAnotherId("/v1/returns", "/v1/sales");
    }

    @Test
    void unmergedOverrunByWriteOffsDoesNotTakeTheIdOfARepaidOne() throws IOException {
        assertSecondOverrunHasAnotherId("/v1/deliveries", "/v1/write-offs");
    }

    private void assertSecondOverrunHasAnotherId(String creditPath, String debitPath) throws IOException {
        createHeaters();
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        oversellHeaters();
        List<String> lostIds = listCompensationIds();
        postLine(1, creditPath, "heater", 4);
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(COMPACTION_TIME_MS);
        postLine(1, debitPath, "heater", 2);
        postLine(2, debitPath, "heater", 2);

        assertThat(listIdsAfterRestoreInCut(backups, cut)).hasSize(1).doesNotContainAnyElementsOf(lostIds);
    }

    private List<String> listIdsAfterRestoreInCut(Map<NodeId, SimulatedDisk> backups, SimulatedNetwork.Cut cut)
            throws IOException {
        listHubNodes().forEach(node -> simulator.getHost(node).pause());
        cut.heal();
        restoreAndResync(backups);
        return listCompensationIds();
    }

    @Test
    void overrunThatALateSalvageFindsIsNotifiedOnce() throws IOException {
        createHeaters();
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        oversellHeaters();
        List<StoppedLog> logs = copyLogs();
        rebuildStore(List.of());
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);
        salvage.restartStores(STORES, List.of());
        simulator.runFor(SETTLE_TIME_MS);

        salvage.restartStores(List.of(1), logs);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(supplierRequestCount).as("notices").isOne();
    }

    /** No store is ahead of the backup, as after a move of the hubs, but the lost ledger has sent a notice. */
    @Test
    void overrunOfAChainThatWasRestoredWholeIsNotifiedOnce() throws IOException {
        SimulatedNetwork.Cut cut = redeemInCut(2);
        redeemPoints(1, 1_000);
        simulator.runFor(SETTLE_TIME_MS);
        Map<NodeId, SimulatedDisk> backups = createBackups(cluster.getNodeIds());
        redeemPoints(2, 5);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        restoreBackups(cluster.getNodeIds(), backups);
        simulator.runFor(3 * SETTLE_TIME_MS);

        assertThat(listCompensationIds()).hasSize(1);
        assertThat(supplierRequestCount).as("notices").isOne();
    }

    private void restoreAndResync(Map<NodeId, SimulatedDisk> backups) throws IOException {
        restoreBackups(
                cluster.getNodeIds().stream().filter(backups::containsKey).toList(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);
        salvage.restartStores(STORES, List.of());
        simulator.runFor(SETTLE_TIME_MS);
    }

    /** Redeems 10 points from the roaming allowance, and leaves {@code store} cut off. */
    private SimulatedNetwork.Cut redeemInCut(int store) {
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, store));
        simulator.runFor(SETTLE_TIME_MS);
        redeemPoints(store, 10);
        return cut;
    }

    private void redeemPoints(int store, long points) {
        postOperation(store, "/v1/sales", Map.of("lines", createLines(1), "account", ACCOUNT, "redeem_points", points));
    }

    /** Redeems 1,010 of the 1,000 points. */
    private void overdrawAccount() {
        SimulatedNetwork.Cut cut = redeemInCut(2);
        redeemPoints(1, 1_000);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listCompensationIds()).hasSize(1);
    }

    private List<String> listFeedIdsAndNoticeKeys() {
        return Stream.concat(
                        callHub("GET", "/v1/feed?sources=hub", null).findValuesAsString("id").stream(),
                        callHub("GET", "/v1/external-actions", null).findValuesAsString("idempotency_key").stream())
                .toList();
    }

    private void createHeaters() {
        callHub("PUT", "/v1/items/heater", Map.of("name", "Heater"));
        client.await(new Request(
                HUB_NODES,
                "POST",
                "/v1/items/heater/adjustments",
                Map.of("Idempotency-Key", "shipment"),
                Map.of("quantity", 18, "reason", "shipment", "allocation", "even")));
        simulator.runFor(UPLOAD_TIME_MS);
    }

    /** Sells 20 of the 18 units. */
    private void oversellHeaters() {
        SimulatedNetwork.Cut cut = cutStore();
        postLine(1, "/v1/sales", "heater", 6);
        simulator.runFor(COMPACTION_TIME_MS);
        postLine(2, "/v1/sales", "heater", 14);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listCompensationIds()).hasSize(1);
    }

    private List<String> listCompensationIds() {
        return callHub("GET", "/v1/compensations", null).findValuesAsString("id");
    }

    private void countItem(int store, String sku, long quantity) {
        postLine(store, "/v1/counts", sku, quantity);
        simulator.runFor(UPLOAD_TIME_MS);
    }

    private void postLine(int store, String path, String sku, long quantity) {
        postOperation(store, path, Map.of("lines", List.of(Map.of("sku", sku, "quantity", quantity))));
    }
}
