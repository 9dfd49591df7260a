package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.replication.log.TruncatedEntries;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node returns with a sale in its Raft log that its group lacks, and whose commit it has not recorded. */
class TruncatedRequestsTest extends SalvageFixture {
    private SimulatedHost leader;
    private List<SimulatedHost> followers;

    @BeforeEach
    void findLeader() {
        NodeId leaderId = STORE_NODES.stream()
                .filter(node -> !simulator
                        .await(simulator.getHost(node).sendGet("/v1/status"))
                        .headers()
                        .containsKey("Forwarded-To"))
                .findFirst()
                .orElseThrow();
        leader = simulator.getHost(leaderId);
        followers = STORE_NODES.stream()
                .filter(node -> !node.equals(leaderId))
                .map(simulator::getHost)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSaleSurvivesAPowerLossAtItsAcknowledgementAndARollbackOfThePeer(boolean isIntactLeader) {
        SimulatedHost intact = isIntactLeader ? leader : followers.getFirst();
        SimulatedHost reverted = isIntactLeader ? followers.getFirst() : leader;
        SimulatedHost lagging = followers.getLast();
        SimulatedDisk machineSnapshot = reverted.getDisk().copyBlockDevice();
        lagging.losePower();
        assertThat(simulator.await(sendToLeader(createSale(1))).status()).isEqualTo(201);
        intact.losePower();
        reverted.losePower();
        STORE_NODES.forEach(simulator.getNetwork()::resetConnections);
        reverted.replaceDisk(machineSnapshot);
        cluster.startNode(reverted.getId());
        cluster.startNode(lagging.getId());
        sellItems(1, 10);

        cluster.startNode(intact.getId());

        assertRecovered(11);
        assertThat(listTruncatedFiles(intact)).isEmpty();
    }

    @Test
    void aSaleThatItsTillHasRetriedCountsOnce() {
        client.await(appendSaleWithoutCommit());

        restartLeader();

        assertRecovered(1);
        assertThat(listTruncatedFiles(leader)).isEmpty();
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
        assertThat(listTruncatedFiles(leader)).singleElement().asString().endsWith(".unapplied");
    }

    /** Stops the leader, and returns the till's retry. */
    private Request appendSaleWithoutCommit() {
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(leader.getId()::equals);
        Request sale = createSale(1);
        sendToLeader(sale);
        simulator.runFor(50);
        leader.losePower();
        simulator.getNetwork().resetConnections(leader.getId());
        cut.heal();
        return sale;
    }

    private void restartLeader() {
        cluster.startNode(leader.getId());
        simulator.runUntil(() -> !listTruncatedFiles(leader).isEmpty());
        simulator.runFor(SETTLE_TIME_MS);
    }

    private CompletableFuture<HttpResponse> sendToLeader(Request request) {
        return leader.sendPost(request.target(), Json.MAPPER.writeValueAsString(request.body()));
    }

    private static List<String> listTruncatedFiles(SimulatedHost host) {
        return host.getDisk().listAllPaths().stream()
                .filter(path -> path.startsWith(TruncatedEntries.DIRECTORY))
                .toList();
    }
}
