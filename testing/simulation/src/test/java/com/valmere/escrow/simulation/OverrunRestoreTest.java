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

/** Counts and restores neither repeat nor erase the compensation of an overrun. */
class OverrunRestoreTest extends RestoreFixture {
    @Override
    Receiver getCompensationWebhook() {
        return new Receiver(URI.create("http://webhook.test"), 0);
    }

    @Test
    void countCorrectedAfterASaleKeepsTheUnlocatedStock() {
        countItem(1, "apple", 12_000);
        Map<String, ?> original = Map.of("till", "t", "sequence", lastSequence);
        sellItems(1, 1);

        postOperation(
                1,
                "/v1/counts",
                Map.of("lines", List.of(Map.of("sku", "apple", "quantity", 12)), "corrects", original));
        simulator.runFor(UPLOAD_TIME_MS);

        assertThat(callHub("GET", "/v1/items/apple", null).get("on_hand").asLong())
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
    void overrunKeepsItsCompensationIdAfterARestore() throws IOException {
        createHeaters();
        oversellHeaters();
        List<String> ids = listCompensationIds();
        restoreHubs();

        assertThat(listCompensationIds()).isEqualTo(ids);
    }

    @Test
    void compensationThatWasListedJustBeforeTheLossSurvives() throws IOException {
        createHeaters();
        repository.setDelayMs(300);
        oversellHeatersAndHeal();
        long deadlineMs = simulator.getTimeMs() + SETTLE_TIME_MS;
        List<String> ids = List.of();
        while (ids.isEmpty() && simulator.getTimeMs() < deadlineMs) {
            ids = listCompensationIds();
        }
        // An upload that is in flight must not arrive.
        repository.setDown(true);
        listHubNodes().forEach(node -> simulator.getHost(node).losePower());
        simulator.runFor(UPLOAD_TIME_MS);
        repository.setDown(false);
        restoreHubs();

        assertThat(listCompensationIds()).hasSize(1).isEqualTo(ids);
    }

    @Test
    void overrunKeepsItsFeedIdAndNoticeKeyAfterASecondRestore() throws IOException {
        restoreHubs();
        createHeaters();
        oversellHeaters();
        List<String> ids = listFeedIdsAndNoticeKeys();

        restoreHubs();

        assertThat(listFeedIdsAndNoticeKeys()).containsExactlyInAnyOrderElementsOf(ids);
    }

    @Test
    @WithoutRepository
    void newOverrunDoesNotTakeTheIdOfAnEqualOneThatARestoreHasLost() throws IOException {
        Map<NodeId, SimulatedDisk> chainBackups = createBackups(cluster.getNodeIds());
        createHeaters();
        oversellHeaters();
        List<String> lostIds = listCompensationIds();

        restoreWholeChain(chainBackups);
        createHeaters();
        oversellHeaters();

        assertThat(listCompensationIds()).doesNotContainAnyElementsOf(lostIds);
    }

    @Test
    void twoOverrunsOfOneAccountKeepTheirIdsAfterARestore() throws IOException {
        List<SimulatedNetwork.Cut> cuts = List.of(redeemInCut(3), redeemInCut(2));
        redeemPoints(1, 995);
        for (SimulatedNetwork.Cut cut : cuts) {
            cut.heal();
            simulator.runFor(SETTLE_TIME_MS);
        }
        List<String> ids = listCompensationIds();

        restoreHubs();

        assertThat(listCompensationIds()).containsExactlyInAnyOrderElementsOf(ids);
    }

    @Test
    void unmergedOverdraftDoesNotTakeTheIdOfARepaidOne() throws IOException {
        overdrawAccount();
        List<String> earlierIds = listCompensationIds();
        postOperation(1, "/v1/sales", Map.of("lines", List.of(), "account", ACCOUNT, "earn_points", 1_010));
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut cut = redeemInCut(2);
        redeemPoints(1, 1_000);

        assertThat(listIdsAfterRestoreInCut(cut))
                .hasSize(2)
                .doesNotHaveDuplicates()
                .containsAll(earlierIds);
    }

    @Test
    void unmergedOverrunDoesNotTakeTheIdOfOneThatADeliveryRepaid() throws IOException {
        assertSecondOverrunHasAnotherId("/v1/deliveries");
    }

    @Test
    void unmergedOverrunDoesNotTakeTheIdOfOneThatAReturnRepaid() throws IOException {
        assertSecondOverrunHasAnotherId("/v1/returns");
    }

    private void assertSecondOverrunHasAnotherId(String creditPath) throws IOException {
        createHeaters();
        oversellHeaters();
        List<String> earlierIds = listCompensationIds();
        postLine(1, creditPath, "heater", 4);
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(COMPACTION_TIME_MS);
        postLine(1, "/v1/sales", "heater", 2);
        postLine(2, "/v1/sales", "heater", 2);

        assertThat(listIdsAfterRestoreInCut(cut))
                .hasSize(2)
                .doesNotHaveDuplicates()
                .containsAll(earlierIds);
    }

    private List<String> listIdsAfterRestoreInCut(SimulatedNetwork.Cut cut) throws IOException {
        listHubNodes().forEach(node -> simulator.getHost(node).pause());
        cut.heal();
        restoreHubs();
        return listCompensationIds();
    }

    @Test
    void overrunThatALateSalvageFindsIsNotifiedOnce() throws IOException {
        createHeaters();
        oversellHeaters();
        List<StoppedLog> logs = copyLogs();
        rebuildStore(List.of());
        restoreHubs();

        salvage.restartStores(List.of(1), logs);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(supplierRequestCount).as("notices").isOne();
    }

    /** No store is ahead of the backup, as after a move of the hubs, but the lost ledger has sent a notice. */
    @Test
    @WithoutRepository
    void overrunOfAChainThatWasRestoredWholeIsNotifiedOnce() throws IOException {
        SimulatedNetwork.Cut cut = redeemInCut(2);
        redeemPoints(1, 1_000);
        simulator.runFor(SETTLE_TIME_MS);
        Map<NodeId, SimulatedDisk> backups = createBackups(cluster.getNodeIds());
        redeemPoints(2, 5);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        restoreWholeChain(backups);

        assertThat(listCompensationIds()).hasSize(1);
        assertThat(supplierRequestCount).as("notices").isOne();
    }

    private void restoreWholeChain(Map<NodeId, SimulatedDisk> backups) throws IOException {
        restoreBackups(cluster.getNodeIds(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);
        callHub("POST", "/v1/backup/finish-restore", null);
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
        oversellHeatersAndHeal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listCompensationIds()).hasSize(1);
    }

    private void oversellHeatersAndHeal() {
        SimulatedNetwork.Cut cut = cutStore();
        postLine(1, "/v1/sales", "heater", 6);
        simulator.runFor(COMPACTION_TIME_MS);
        postLine(2, "/v1/sales", "heater", 14);
        cut.heal();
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
