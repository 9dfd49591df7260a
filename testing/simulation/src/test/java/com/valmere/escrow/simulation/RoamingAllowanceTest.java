package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.HubSettings;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulation.HubWorkload.AccountRow;
import com.valmere.escrow.simulation.model.ChainModel;
import com.valmere.escrow.simulator.SimulatedNetwork;
import com.valmere.escrow.simulator.Simulator;
import com.valmere.escrow.store.StoreSettings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The statements of docs/loyalty.md, at a store that is not the member's home store. */
class RoamingAllowanceTest {
    private static final List<NodeId> HUB_NODES = NodeId.ofHub(1, 1).getGroupMembers();
    private static final List<NodeId> STORE_NODES = ApiClient.getStoreNodes(2);
    private static final String ACCOUNT = "4711";
    private static final int SNAPSHOT_INTERVAL_ENTRIES = 20;
    private static final long MODE_CHANGE_TIME_MS = 7_000;

    private final Simulator simulator = new Simulator(1, 2);
    private final ApiClient client = new ApiClient(simulator, _ -> false);
    private final ObservedReplicas replicas =
            new ObservedReplicas(simulator, SNAPSHOT_INTERVAL_ENTRIES, new ChainModel(2, 2));
    private final SimulatedCluster cluster = new SimulatedCluster(
            simulator,
            new HubSettings(2, null, null, (_, _, _, _) -> new CompletableFuture<>()),
            StoreSettings.DEFAULT,
            2,
            NodeId.REPLICA_COUNT,
            replicas::createFactory);
    private int lastSequence;

    @BeforeEach
    void startChain() throws IOException {
        cluster.startNewNodes(cluster.getNodeIds());
        simulator.runFor(MODE_CHANGE_TIME_MS);
        importAccounts(List.of(new AccountRow(ACCOUNT, 2_000, 1)));
        simulator.runFor(2_000);
    }

    @Test
    void newAccountHasItsAllowanceAfterTwoSecondsAndKeepsItThroughFailoverInCut() {
        cutStore();
        simulator.getHost(replicas.findLeader(STORE_NODES.getFirst())).losePower();

        assertThat(redeemPoints(501)).isEqualTo(409);
        assertThat(redeemPoints(500)).isEqualTo(201);
    }

    @Test
    void flappingRenewsAllowanceOnlyOnceTheTableReflectsTheSpending() {
        SimulatedNetwork.Cut stall =
                simulator.getNetwork().addFilter((_, _, channel, _) -> channel != Channel.ALLOWANCES);
        SimulatedNetwork.Cut cut = cutStore();
        assertThat(redeemPoints(500)).isEqualTo(201);
        healCut(cut);
        cut = cutStore();
        assertThat(redeemPoints(1)).isEqualTo(409);

        stall.heal();
        healCut(cut);
        cutStore();
        assertThat(redeemPoints(500)).isEqualTo(201);
    }

    @Test
    void allowanceAppliesWhileOnlyAnotherShardIsUnreachable() {
        int accountShard = Keys.getShard(Keys.ofAccount(ACCOUNT), 2);
        simulator.getNetwork().addFilter((_, _, channel, _) -> channel != Channel.ALLOWANCES);
        client.await(Request.ofWrite(
                ApiClient.getStoreNodes(1),
                "POST",
                "/v1/sales",
                Map.of("till", "1", "sequence", 1, "lines", List.of(), "account", ACCOUNT, "redeem_points", 2_000)));
        for (int hub = 1; hub <= 2; hub++) {
            simulator.getHost(NodeId.ofHub(hub, accountShard % 2 + 1)).crash();
        }
        simulator.runFor(MODE_CHANGE_TIME_MS);

        assertThat(redeemPoints(501)).isEqualTo(409);
        assertThat(redeemPoints(500)).isEqualTo(201);
        simulator.runFor(MODE_CHANGE_TIME_MS);
        assertThat(redeemPoints(1)).isEqualTo(409);
    }

    @Test
    void operatorLowersTheCap() {
        client.await(Request.ofWrite(HUB_NODES, "PUT", "/v1/settings", Map.of("roaming_allowance_cap", 100)));
        simulator.runFor(6_000);
        cutStore();

        assertThat(redeemPoints(101)).isEqualTo(409);
        assertThat(redeemPoints(100)).isEqualTo(201);
    }

    @Test
    void storesDoNotFetchTheAllowancesAgainAfterHubsRestart() {
        int accountCount = 5_000;
        // Consecutive numbers would compress so well that fetching them again stayed within the bound.
        importAccounts(IntStream.range(0, accountCount)
                .mapToObj(index -> new AccountRow("8" + (long) index * index * index, 100, 1))
                .toList());
        for (int command = 0; command < 2 * SNAPSHOT_INTERVAL_ENTRIES; command++) {
            assertThat(redeemPoints(1)).isEqualTo(201);
        }
        simulator.runFor(MODE_CHANGE_TIME_MS);
        AtomicLong fetchedSizeBytes = new AtomicLong();
        simulator.getNetwork().addFilter((sender, recipient, channel, payload) -> {
            boolean isFetch = channel == Channel.ALLOWANCES
                    && sender.role() == NodeId.Role.HUB
                    && STORE_NODES.contains(recipient);
            fetchedSizeBytes.addAndGet(isFetch ? payload.size() : 0);
            return true;
        });

        List<NodeId> allHubNodes = cluster.getNodeIds().stream()
                .filter(id -> id.role() == NodeId.Role.HUB)
                .toList();
        allHubNodes.forEach(id -> simulator.getHost(id).crash());
        simulator.getHost(NodeId.ofHub(2, 2)).wipeDisk();
        allHubNodes.forEach(cluster::startNode);
        simulator.runFor(3 * MODE_CHANGE_TIME_MS);
        assertThat(redeemPoints(1)).isEqualTo(201);
        simulator.runFor(MODE_CHANGE_TIME_MS);

        assertThat(fetchedSizeBytes.get()).isBetween(1L, accountCount / 4L);
    }

    private void importAccounts(List<AccountRow> rows) {
        client.await(Request.ofWrite(HUB_NODES, "POST", "/v1/imports/accounts", Map.of("rows", rows)));
    }

    private SimulatedNetwork.Cut cutStore() {
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(STORE_NODES::contains);
        simulator.runFor(MODE_CHANGE_TIME_MS);
        return cut;
    }

    private void healCut(SimulatedNetwork.Cut cut) {
        cut.heal();
        simulator.runFor(MODE_CHANGE_TIME_MS);
    }

    /** Returns the status of the answer. */
    private int redeemPoints(long points) {
        Map<String, ?> sale = Map.of(
                "till", 1, "sequence", ++lastSequence, "lines", List.of(), "account", ACCOUNT, "redeem_points", points);
        return client.awaitAnswer(Request.ofWrite(STORE_NODES, "POST", "/v1/sales", sale))
                .status();
    }
}
