package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.salvage.Decisions;
import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node returns with a sale in its Raft log that its group lacks, and whose commit it has not recorded. */
class TruncatedRequestsTest extends SalvageFixture {
    private static final long STOCK = 9_000;
    private static final long MARKED_STALL_MS = 250;

    private SimulatedHost leader;
    private List<SimulatedHost> followers;

    @BeforeEach
    void findLeader() {
        leader = findStoreLeader();
        followers = STORE_NODES.stream()
                .filter(node -> !node.equals(leader.getId()))
                .map(simulator::getHost)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSaleSurvivesAPowerLossAtItsAcknowledgementAndARollbackOfThePeer(boolean isIntactLeader) {
        SimulatedHost intact = isIntactLeader ? leader : followers.getFirst();
        forkAtAcknowledgement(createSale(1), intact);
        sellItems(1, 10);
        cluster.startNode(intact.getId());

        assertRecovered(11);
        assertThat(listPreservedFiles(intact.getId())).isEmpty();
    }

    @Test
    void aSaleWhoseStockTheOtherBranchHasSoldFailsTheAuditUntilItIsSalvaged() {
        forkAtAcknowledgement(createSale(1), leader);
        sellItems(1, STOCK);
        restartLeader();

        salvageTruncatedRequest();

        assertRecovered(STOCK + 1);
        assertThat(callHub("GET", "/v1/items/apple", null).get("compensated").asLong())
                .isOne();
    }

    @Test
    void aCountIsSalvagedInTheOrderOfItsTime() {
        forkDuringCut(createWrite(1, "/v1/counts", Map.of("lines", createLines(70))));
        sellItems(1, 10);
        restartLeader();

        salvageTruncatedRequest();

        assertRecovered(10);
        assertThat(client.await(Request.ofGet(STORE_NODES, "/v1/items/apple"))
                        .get("stock")
                        .asLong())
                .isEqualTo(60);
    }

    @Test
    void aDeliveryOfAnUnknownSkuIsSalvagedAsPending() {
        forkDuringCut(createWrite(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 8)))));
        sellItems(1, 10);
        restartLeader();

        salvageTruncatedRequest();
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));

        assertRecovered(10);
        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(8);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeliveryThatTheShardsHaveMergedCountsOnce(boolean isOtherBranchArchived) {
        SimulatedNetwork.Cut uploads = blockUploads();
        forkAtAcknowledgement(createWrite(1, "/v1/deliveries", Map.of("lines", createLines(70))), leader);
        uploads.heal();
        if (isOtherBranchArchived) {
            SimulatedNetwork.Cut reports = blockReports();
            sellItems(1, 10);
            simulator.runFor(UPLOAD_TIME_MS);
            reports.heal();
        }
        restartLeader();
        assertThat(getAppleStock()).isEqualTo(STOCK + 70);
        assertThat(listFindings()).anyMatch(finding -> finding.contains("may have been acknowledged"));

        salvageStore();
        confirmOperations(1);

        assertRecovered(isOtherBranchArchived ? 10 : 0);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "10, false", "10, true"})
    void aMergedDeliveryThatTheNodeRetriesDuringACutCountsOnce(long soldQuantity, boolean isRetryArchived) {
        SimulatedNetwork.Cut uploads = blockUploads();
        forkAtAcknowledgement(createWrite(1, "/v1/deliveries", Map.of("lines", createLines(70))), leader);
        SimulatedNetwork.Cut reports = blockReports();
        if (isRetryArchived) {
            uploads.heal();
        }
        if (soldQuantity > 0) {
            client.await(createSale(soldQuantity));
        }
        restartLeader();
        assertThat(listPreservedFiles(leader.getId())).isEmpty();
        assertThat(getAppleStock()).isEqualTo(STOCK + 70);
        uploads.heal();
        reports.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listFindings()).containsExactly("store 1 runs from an old copy of its disks");

        salvageStore();

        assertThat(getAppleStock()).isEqualTo(STOCK + 70 - soldQuantity);
        assertRecovered(soldQuantity);
        salvageStore();
        assertRecovered(soldQuantity);
    }

    @Test
    void aSaleWhoseIdentityTheTillReusesFailsTheAuditUntilItIsSalvaged() {
        forkAtAcknowledgement(createSale(1), leader);
        lastSequence--;
        sellItems(1, 10);
        restartLeader();

        salvageTruncatedRequest();

        assertThat(listArchivedSequences()).containsExactly(1L, 1L);
        assertBalances(11);
    }

    @Test
    void aConflictThatTheTillGetsLaterEndsTheDoubt() {
        Request sale = appendConflictingSale();
        restartLeader();
        assertThat(listFindings()).hasSize(1);

        assertThat(client.awaitAnswer(sale).status()).isEqualTo(422);

        assertRecovered(10);
    }

    @Test
    void aSalvageOmitsARequestWhoseTillGotAConflict() throws IOException {
        Request sale = appendConflictingSale();
        restartLeader();
        leader.crash();
        assertThat(client.awaitAnswer(sale).status()).isEqualTo(422);

        rebuildStore(copyLogs());

        assertRecovered(10);
    }

    @Test
    void aSaleOfAnEarlierGenerationIsSalvaged() {
        forkAtAcknowledgement(createSale(1), leader);
        sellItems(1, 10);
        salvageStore();
        restartLeader();

        salvageTruncatedRequest();

        assertRecovered(11);
    }

    @Test
    void aSaleInTheTruncatedEntriesOfAStoppedNodeIsSalvaged() throws IOException {
        forkAtAcknowledgement(createSale(1), leader);
        sellItems(1, STOCK);
        restartLeader();

        rebuildStore(copyLogs());
        confirmOperations(1);

        assertRecovered(STOCK + 1);
    }

    @Test
    void aConfirmedReplacementVoidsItsOrder() throws IOException {
        postOperation(1, "/v1/deliveries", Map.of("lines", createLines(5)));
        postOperation(1, "/v1/sales", Map.of("lines", createLines(2), "order", true));
        Map<String, ?> order = Map.of("till", "t", "sequence", lastSequence);
        forkAtAcknowledgement(
                createWrite(1, "/v1/sales", Map.of("lines", createLines(4), "order", true, "replaces", order)), leader);
        sellItems(1, 3);
        restartLeader();

        rebuildStore(copyLogs());
        confirmOperations(3);

        assertRecovered(7);
        assertThat(client.await(Request.ofGet(STORE_NODES, "/v1/orders")).required("orders"))
                .hasSize(1);
    }

    @Test
    void anAbandonedSaleOfALeaderThatStalledBeforeItsCrashIsNotBooked() {
        appendSaleWithoutCommit(leader, MARKED_STALL_MS);
        sellItems(1, STOCK);

        cluster.startNode(leader.getId());
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listFindings()).isEmpty();
        salvageStore();
        simulator.runFor(SETTLE_TIME_MS);
        assertBalances(STOCK);
    }

    @Test
    void aStalledLeadersSaleSurvivesTheRollbackOfBothPeersThatAcknowledgedIt() throws IOException {
        acknowledgeStalledSaleAndRollBackPeers(false).heal();
        sellItems(1, 10);

        cluster.startNode(leader.getId());

        assertRecovered(11);
    }

    @Test
    void aStalledLeadersRefusedSaleIsSalvagedIfTheHubsDetectTheRollbackOfBothPeers() throws IOException {
        SimulatedNetwork.Cut uploads = blockUploads();
        SimulatedNetwork.Cut cut = acknowledgeStalledSaleAndRollBackPeers(true);
        uploads.heal();
        lastSequence--;
        sellItems(1, 10);
        restartLeader();
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        salvageStore();
        confirmOperations(1);

        assertThat(listArchivedSequences()).containsExactly(1L, 1L);
    }

    @Test
    void aCommitOnEquallySlowDisksIsNoStall() {
        STORE_NODES.forEach(node -> simulator.getHost(node).setSyncTimeMs(210));
        CompletableFuture<HttpResponse> response = sendToLeader(createSale(1));

        simulator.runUntil(() -> response.isDone() || leader.getDisk().exists("raft-stall"));

        assertThat(leader.getDisk().exists("raft-stall")).isFalse();
        assertThat(response.join().status()).isEqualTo(201);
    }

    @Test
    void aSaleThatIsAcknowledgedAfterAStallSurvivesARollbackOfThePeer() {
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(leader.getId()::equals);
        Request sale = createSale(1);
        sendToLeader(sale);
        simulator.runUntil(() -> leader.getDisk().exists("raft-stall"));
        cut.heal();
        forkAtAcknowledgement(sale, leader);
        assertThat(leader.getDisk().exists("raft-stall")).isFalse();
        sellItems(1, 10);

        cluster.startNode(leader.getId());

        assertRecovered(11);
    }

    /** The leader crashes before it has recorded the stall, so the disks cannot show that the sale was never acknowledged. */
    @Test
    void anAbandonedSaleOfACrashedLeaderIsNotBooked() {
        appendSaleWithoutCommit();
        sellItems(1, STOCK);
        restartLeader();

        salvageStore();
        simulator.runFor(SETTLE_TIME_MS);

        assertBalances(STOCK);
    }

    @Test
    void aRejectedRequestIsNotListedAgain() {
        appendSaleWithoutCommit();
        sellItems(1, STOCK);
        restartLeader();
        List<StoppedLog> logs = copyLogs();
        salvageStore();
        assertThat(listUnconfirmedSequences()).containsExactly(1L);

        applyDecisions(new Decisions(1, List.of(), createIdentities(1), false));
        salvage.restartStores(List.of(1), logs);

        assertThat(listUnconfirmedSequences()).isEmpty();
        assertBalances(STOCK);
        assertThatThrownBy(() -> applyDecisions(new Decisions(1, createIdentities(1), List.of(), false)))
                .hasMessageContaining("no unconfirmed operation t/1");
    }

    @Test
    void anUnreadableFileOfTruncatedEntriesIsListedAndDeleted() throws IOException {
        appendSaleWithoutCommit();
        sellItems(1, STOCK);
        restartLeader();
        leader.crash();
        leader.getDisk().flipBit(listPreservedFiles(leader.getId()).getFirst(), 200);
        restartLeader();

        salvageStore();
        simulator.runFor(UPLOAD_TIME_MS);

        assertThat(listPreservedFiles(leader.getId())).isEmpty();
        assertThat(listDiscrepancies())
                .map(entry -> entry.required("reason").asString())
                .containsExactly("unreadable_file");
        applyDecisions(new Decisions(1, List.of(), List.of(), true));
        assertThat(listDiscrepancies()).isEmpty();
        assertBalances(STOCK);
    }

    /** The disks hold the same requests as in {@link #anAbandonedSaleOfACrashedLeaderIsNotBooked}, but the till has a receipt. */
    @Test
    void aCrashedLeadersRefusedSaleSurvivesTheRollbackOfBothPeersThatAcknowledgedIt() throws IOException {
        acknowledgeSaleAndRollBackPeers(appendSaleWithoutCommit(), false).heal();
        simulator.runFor(SETTLE_TIME_MS);
        sellItems(1, STOCK);
        restartLeader();

        salvageTruncatedRequest();

        assertRecovered(STOCK + 1);
    }

    @Test
    void aRefusalThatTheTillGetsLaterEndsTheDoubt() {
        Request sale = appendSaleWithoutCommit();
        sellItems(1, STOCK);
        restartLeader();
        assertThat(listFindings()).hasSize(1);

        assertThat(client.awaitAnswer(sale).status()).isEqualTo(409);
        simulator.runFor(UPLOAD_TIME_MS);

        assertBalances(STOCK);
        assertThat(listPreservedFiles(leader.getId())).isEmpty();
    }

    @Test
    void aRequestThatConflictsWithItsIdentitysOutcomeNeedsNoSalvage() {
        Request sale = appendConflictingSale();
        assertThat(client.awaitAnswer(sale).status()).isEqualTo(422);

        restartLeader();

        assertRecovered(10);
    }

    @Test
    void aSaleThatItsTillHasRetriedCountsOnce() {
        client.await(appendSaleWithoutCommit());

        restartLeader();

        assertRecovered(1);
        assertThat(listPreservedFiles(leader.getId())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aVoidedSaleIsNotApplied(boolean isRefusedToTill) {
        Request sale = appendSaleWithoutCommit();
        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", 1)));
        if (isRefusedToTill) {
            assertThat(client.awaitAnswer(sale).status()).isEqualTo(409);
        }

        restartLeader();

        assertBalances(0);
        assertThat(client.awaitAnswer(sale).status()).isEqualTo(409);
        assertThat(listPreservedFiles(leader.getId())).isEmpty();
    }

    /** Leaves {@code request} only on the disk of the stopped node {@code intact}. */
    private void forkAtAcknowledgement(Request request, SimulatedHost intact) {
        SimulatedHost reverted = intact.equals(leader) ? followers.getFirst() : leader;
        SimulatedHost lagging = followers.getLast();
        SimulatedDisk machineSnapshot = reverted.getDisk().copyBlockDevice();
        lagging.losePower();

        assertThat(simulator.await(sendToLeader(request)).status()).isEqualTo(201);
        intact.losePower();
        reverted.losePower();
        STORE_NODES.forEach(simulator.getNetwork()::resetConnections);
        reverted.replaceDisk(machineSnapshot);
        cluster.startNode(reverted.getId());
        cluster.startNode(lagging.getId());
    }

    /** A connected store would report a count or a delivery at once, and the hubs would then detect the fork. */
    private void forkDuringCut(Request request) {
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        findLeader();
        forkAtAcknowledgement(request, leader);
        cut.heal();
    }

    private void salvageTruncatedRequest() {
        assertThat(listFindings()).singleElement().asString().contains("may have been acknowledged");
        assertThat(salvage.listNodesWithPreservedLogs(1)).containsExactly(leader.getId());
        salvageStore();
        simulator.runFor(UPLOAD_TIME_MS);
        assertThat(listPreservedFiles(leader.getId())).isEmpty();
        confirmOperations(1);
    }

    private SimulatedNetwork.Cut acknowledgeStalledSaleAndRollBackPeers(boolean isMerged) throws IOException {
        return acknowledgeSaleAndRollBackPeers(appendSaleWithoutCommit(leader, MARKED_STALL_MS), isMerged);
    }

    /** Returns the cut of the store from the hubs, which begins after the hubs have merged the sale, or else before the sale. */
    private SimulatedNetwork.Cut acknowledgeSaleAndRollBackPeers(Request sale, boolean isMerged) throws IOException {
        List<NodeId> peers = followers.stream().map(SimulatedHost::getId).toList();
        Map<NodeId, SimulatedDisk> backups = createBackups(peers);
        SimulatedNetwork.Cut cut = isMerged ? null : cutStore();
        client.await(sale);
        simulator.runFor(UPLOAD_TIME_MS);
        cut = cut == null ? cutStore() : cut;
        restoreBackups(peers, backups);
        return cut;
    }

    /** Stops the leader, and returns the till's retry. */
    private Request appendSaleWithoutCommit() {
        return appendSaleWithoutCommit(leader, 50);
    }

    /** Like {@link #appendSaleWithoutCommit}, and the group then accepts a sale of 10 units under the same identity. */
    private Request appendConflictingSale() {
        Request sale = appendSaleWithoutCommit();
        lastSequence--;
        sellItems(1, 10);
        return sale;
    }

    private long getAppleStock() {
        return callHub("GET", "/v1/items/apple", null).get("on_hand").asLong();
    }

    private void restartLeader() {
        cluster.startNode(leader.getId());
        simulator.runUntil(() -> !listPreservedFiles(leader.getId()).isEmpty());
        simulator.runFor(SETTLE_TIME_MS);
    }

    private CompletableFuture<HttpResponse> sendToLeader(Request request) {
        return leader.sendPost(request.target(), Json.MAPPER.writeValueAsString(request.body()));
    }
}
