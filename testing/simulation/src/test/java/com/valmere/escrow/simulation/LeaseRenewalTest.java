package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.HubSettings;
import com.valmere.escrow.hub.backup.SimulatedRepository;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.StoreMessages;
import com.valmere.escrow.protocol.wire.RenewalBatch;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.SimulatedNetwork;
import com.valmere.escrow.simulator.Simulator;
import com.valmere.escrow.store.StoreSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Stores that sell and prefetch keep their leases with eight shards through the hubs' faults, and only while those shards lead. */
class LeaseRenewalTest {
    private static final int SHARD_COUNT = 8;
    private static final int STORE_COUNT = 6;
    private static final int SHARD = 2;
    private static final int ROW_COUNT = 64;
    private static final List<NodeId> HUBS = NodeId.ofHub(1, 1).getGroupMembers();
    private static final long SALE_INTERVAL_MS = 250;

    private record Epoch(int store, int shard, long number) {}

    private final Set<Epoch> epochs = new HashSet<>();
    private final List<Long> grantEndTimesMs = new ArrayList<>();
    private Simulator simulator;
    private SimulatedCluster cluster;
    private ApiClient client;
    private RandomGenerator random;
    private int lastSequence;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("lease.seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void aHubLosesPower(int seed) throws IOException {
        startChain(seed);
        cutPower(1);
        assertNoLeaseIsLost();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void aHubLosesPowerAfterPausesThatRaisedTheLeaderTimeout(int seed) throws IOException {
        startChain(seed);
        int hub = findLeader(SHARD).getId().replica();
        listHubNodes(node -> isShardNode(node) && node.replica() != hub).forEach(host -> host.collectGarbage(1_300));
        simulator.runFor(3_000);
        cutPower(hub);
        assertNoLeaseIsLost();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void hubProcessesPauseOneAfterAnother(int seed) throws IOException {
        startChain(seed);
        List<SimulatedHost> hosts = listHubNodes(node -> node.group() <= 3);
        for (int i = 0; i < 8; i++) {
            hosts.get(random.nextInt(hosts.size())).collectGarbage(random.nextInt(500, 1_500));
            simulator.runFor(random.nextInt(1_500, 2_500));
        }
        assertNoLeaseIsLost();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void theLedgerLoopsOfAShardStallInTurn(int seed) throws IOException {
        startChain(seed);
        SimulatedHost leader = findLeader(SHARD);
        leader.consumeCpu(1_400);
        simulator.runFor(1_300);
        listHubNodes(node -> node.group() == SHARD && !node.equals(leader.getId()))
                .forEach(follower -> follower.consumeCpu(1_500));
        assertNoLeaseIsLost();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void theOnlyFollowerStallsBeforeAndAfterTheThirdNodeRestarts(int seed) throws IOException {
        startChain(seed);
        SimulatedHost killed = findLeader(SHARD);
        killed.crash();
        simulator.runFor(3_000);
        Set<NodeId> otherNodes = Set.of(killed.getId(), findLeader(SHARD).getId());
        SimulatedHost follower = listHubNodes(node -> node.group() == SHARD && !otherNodes.contains(node))
                .getFirst();
        follower.blockTask(3_000);
        simulator.runFor(5_000);
        killed.wipeDisk();
        cluster.startNode(killed.getId());
        follower.blockTask(3_000);
        assertNoLeaseIsLost();
    }

    /** A node that catches up applies its log for seconds at a time. */
    @Test
    void aGatewayRoutesReportsWhileItsLedgerLoopIsBusy() throws IOException {
        startChain(1);
        NodeId gateway = NodeId.ofHub(1, Keys.getHomeShard(1, SHARD_COUNT));
        simulator.getHost(gateway).consumeCpu(8_000);
        simulator.runFor(5_000);
        Set<Integer> shards = new HashSet<>();
        simulator.getNetwork().addFilter((sender, recipient, channel, _) -> {
            if (sender.equals(gateway) && channel == Channel.SHARD_REPORT) {
                shards.add(recipient.group());
            }
            return true;
        });
        simulator.runFor(2_000);

        assertThat(shards).hasSizeGreaterThanOrEqualTo(SHARD_COUNT - 1);
        assertNoLeaseIsLost();
    }

    /** The shard answers the probes in the old epoch, which renews nothing. */
    @Test
    void aNewEpochKeepsItsLeaseWhileItsFirstReportIsLost() throws IOException {
        startChain(1);
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> ChainFixture.isStore(node, 1));
        simulator.runFor(7_000);
        SimulatedNetwork.Cut filter = simulator
                .getNetwork()
                .addFilter((sender, _, channel, payload) -> channel != Channel.SESSION
                        || !ChainFixture.isStore(sender, 1)
                        || assertDoesNotThrow(() -> StoreMessages.parseReports(payload)).stream()
                                .allMatch(Report::getIsPartial));
        cut.heal();
        simulator.runFor(4_200);
        filter.heal();
        simulator.runFor(5_000);

        assertThat(epochs).as("one new epoch with each shard").hasSize((STORE_COUNT + 1) * SHARD_COUNT);
        assertThat(getStoreMode()).isEqualTo("connected");
    }

    @Test
    void aCalmChainRequestsNoRenewal() throws IOException {
        startChain(1);
        List<NodeId> senders = new ArrayList<>();
        simulator.getNetwork().addFilter((sender, _, channel, _) -> channel != Channel.RENEWAL || senders.add(sender));
        simulator.runFor(10_000);
        assertThat(senders).isEmpty();
    }

    /** The stores reach it, and it still takes itself for the leader. */
    @Test
    void aLeaderWithoutAQuorumGrantsNothing() throws IOException {
        startChain(1);
        NodeId leader = findLeader(SHARD).getId();
        simulator.getNetwork().cutOneWay((sender, recipient) -> isShardNode(sender) && isShardNode(recipient));
        simulator.runFor(3_500);

        assertThat(findLeader(SHARD).getId()).isEqualTo(leader);
        assertThat(grantEndTimesMs).isEmpty();
        assertThat(getStoreMode()).isEqualTo("partitioned");
    }

    /** The followers' answers arrive, but they have elected one of themselves. */
    @Test
    void aDeposedLeaderGrantsNothing() throws IOException {
        startChain(1);
        NodeId leader = findLeader(SHARD).getId();
        List<Channel> grants = new ArrayList<>();
        simulator.getNetwork().addFilter((sender, recipient, channel, _) -> {
            if (sender.equals(leader) && channel == Channel.SHARD_RENEWAL_GRANT) {
                grants.add(channel);
            }
            return channel != Channel.RAFT || !(sender.equals(leader) || recipient.equals(leader));
        });
        simulator.runFor(900);
        grants.clear();
        blockReports();
        simulator.runFor(3_000);

        assertThat(simulator.getHost(leader).readGauge("escrow_raft_leader")).isOne();
        assertThat(grantEndTimesMs).isNotEmpty();
        assertThat(grants).isEmpty();
    }

    @Test
    void aLeaseEndsBeforeItsSessionExpiresForLackOfReports() throws IOException {
        startChain(1);
        long blockTimeMs = simulator.getTimeMs();
        blockReports();
        simulator.runFor(3_500);
        assertThat(getStoreMode()).isEqualTo("connected");
        simulator.runFor(1_200);

        assertThat(getStoreMode()).isEqualTo("partitioned");
        assertThat(grantEndTimesMs).isNotEmpty().allMatch(endTimeMs -> endTimeMs < blockTimeMs + 5_000);
    }

    @Test
    void aLeaseEndsAlthoughGrantsContinueWithoutAnswers() throws IOException {
        startChain(1);
        blockReplies();
        simulator.runFor(5_500);

        assertThat(getStoreMode()).isEqualTo("partitioned");
    }

    @Test
    void aStoreThatMissesABlockIsPartitionedWithinALease() throws IOException {
        startChain(1);
        blockReplies();
        client.send(Request.ofWrite(HUBS, "PUT", "/v1/items/item-1", Map.of("blocked", true)), _ -> {});
        simulator.runFor(3_200);

        assertThat(grantEndTimesMs).isNotEmpty();
        assertThat(getStoreMode()).isEqualTo("partitioned");
    }

    private void startChain(int seed) throws IOException {
        simulator = new Simulator(seed, SHARD_COUNT);
        random = simulator.createRandom();
        client = new ApiClient(simulator, _ -> false);
        HubSettings settings = new HubSettings(
                STORE_COUNT, null, null, (_, _, _, _) -> null, new SimulatedRepository(simulator).getSettings());
        cluster = new SimulatedCluster(simulator, settings, StoreSettings.DEFAULT, STORE_COUNT, 3, this::createFactory);
        cluster.enableGatewayLoops();
        cluster.startNewNodes(cluster.getNodeIds());
        importRows("products", index -> Map.of("sku", "item-" + index, "name", "", "unit", "each", "stock", 900_000));
        importRows("accounts", index -> Map.of("account", Integer.toString(index), "points", 1_000));
        for (int store = 1; store <= STORE_COUNT; store++) {
            scheduleSale(store);
        }
        simulator.runFor(4_000 + random.nextInt(500));
        simulator.getNetwork().addFilter(this::recordMessage);
        simulator.runFor(600);
        assertThat(epochs).hasSize(STORE_COUNT * SHARD_COUNT);
    }

    private Replica.Factory createFactory(NodeContext context) {
        return context.id().role() == NodeId.Role.HUB
                ? new RaftReplicaFactory(
                        context, simulator.getHost(context.id()).startSecondaryLoop(), RaftSettings.SHARD)
                : new RaftReplicaFactory(context, RaftSettings.STORE);
    }

    private void importRows(String kind, IntFunction<Map<String, ?>> createRow) {
        List<Map<String, ?>> rows =
                IntStream.range(0, ROW_COUNT).mapToObj(createRow).toList();
        client.await(Request.ofWrite(HUBS, "POST", "/v1/imports/" + kind, Map.of("rows", rows)));
    }

    private void scheduleSale(int store) {
        simulator.schedule(random.nextLong(2 * SALE_INTERVAL_MS), () -> {
            List<NodeId> nodes = ApiClient.getStoreNodes(store);
            Map<String, ?> line = Map.of("sku", "item-" + random.nextInt(ROW_COUNT), "quantity", 1);
            Map<String, ?> sale = Map.of("till", "t", "sequence", ++lastSequence, "lines", List.of(line));
            Map<String, ?> prefetch = Map.of("account", Integer.toString(random.nextInt(ROW_COUNT)));
            client.send(Request.ofWrite(nodes, "POST", "/v1/sales", sale), _ -> {});
            client.send(Request.ofWrite(nodes, "POST", "/v1/prefetch", prefetch), _ -> {});
            scheduleSale(store);
        });
    }

    private boolean recordMessage(NodeId sender, NodeId recipient, Channel channel, ByteString payload) {
        if (channel == Channel.SESSION && sender.role() == NodeId.Role.STORE) {
            for (Report report : assertDoesNotThrow(() -> StoreMessages.parseReports(payload))) {
                epochs.add(new Epoch(report.getStore(), report.getShard(), report.getEpoch()));
            }
        } else if (channel == Channel.RENEWAL && recipient.role() == NodeId.Role.STORE) {
            assertDoesNotThrow(() -> RenewalBatch.parseFrom(payload)).getRenewalsList().stream()
                    .filter(grant -> grant.getShard() == SHARD)
                    .forEach(grant -> grantEndTimesMs.add(simulator.getTimeMs() + grant.getDurationMs()));
        }
        return true;
    }

    private void assertNoLeaseIsLost() {
        simulator.runFor(8_000);
        assertThat(epochs.size() - STORE_COUNT * SHARD_COUNT).as("lost leases").isZero();
        assertThat(getStoreMode()).isEqualTo("connected");
    }

    /** A machine without power does not even reset its connections. */
    private void cutPower(int hub) {
        Predicate<NodeId> isInHub = node -> node.role() == NodeId.Role.HUB && node.replica() == hub;
        simulator.getNetwork().isolate(isInHub);
        listHubNodes(isInHub).forEach(SimulatedHost::losePower);
    }

    private void blockReports() {
        simulator
                .getNetwork()
                .addFilter((sender, _, channel, _) -> channel != Channel.SESSION || sender.role() == NodeId.Role.HUB);
    }

    private void blockReplies() {
        simulator
                .getNetwork()
                .addFilter((sender, _, channel, _) -> channel != Channel.SESSION || sender.role() == NodeId.Role.STORE);
    }

    private String getStoreMode() {
        Map<String, ?> sale = Map.of(
                "till", "t", "sequence", ++lastSequence, "lines", List.of(Map.of("sku", "item-0", "quantity", 1)));
        return client.await(Request.ofWrite(ApiClient.getStoreNodes(1), "POST", "/v1/sales", sale))
                .required("mode")
                .asString();
    }

    private SimulatedHost findLeader(int shard) {
        return listHubNodes(node -> node.group() == shard).stream()
                .filter(host -> host.isRunning() && host.readGauge("escrow_raft_leader") == 1)
                .findFirst()
                .orElseThrow();
    }

    private List<SimulatedHost> listHubNodes(Predicate<NodeId> filter) {
        return cluster.getNodeIds().stream()
                .filter(node -> node.role() == NodeId.Role.HUB && filter.test(node))
                .map(simulator::getHost)
                .toList();
    }

    private static boolean isShardNode(NodeId node) {
        return node.role() == NodeId.Role.HUB && node.group() == SHARD;
    }
}
