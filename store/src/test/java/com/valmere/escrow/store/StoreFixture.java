package com.valmere.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.Simulator;
import com.valmere.escrow.store.state.StoreState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** A connected store of three nodes in the simulator, with real consensus and {@link ScriptedHubs}. */
final class StoreFixture {
    static final int STORE = 1;
    static final String TILL = "7";
    static final long HUB_ROUND_TRIP_MS = 20;
    static final List<NodeId> MEMBERS = NodeId.ofStore(STORE, 1).getGroupMembers();

    record Answer(int status, JsonNode body, Map<String, String> headers) {
        /** Returns the problem's code, or the status of a success. */
        String getSummary() {
            return status < 300 ? Integer.toString(status) : body.path("code").asString();
        }

        String getMode() {
            return body.path("mode").asString();
        }

        boolean isReplayed() {
            return "true".equals(headers.get("Idempotent-Replayed"));
        }
    }

    final Simulator simulator;
    final ScriptedHubs hubs;

    /** While true, every replica refuses commands, as it does when its queue is full. */
    boolean isOverloaded;

    /** What the credentials of every node report. */
    int revocationCount;

    /** How long each new background task of a node waits. */
    long backgroundDelayMs;

    private final StoreSettings settings;
    private final Map<NodeId, StoreNode> nodes = new HashMap<>();
    private final int[] itemCounts = new int[2];
    private long lastSequence;

    StoreFixture() {
        this(1, StoreSettings.SMALL);
    }

    StoreFixture(long seed, StoreSettings settings) {
        this(seed, settings, FormatVersion.CURRENT);
    }

    StoreFixture(long seed, StoreSettings settings, int shardFormatVersion) {
        this.settings = settings;
        simulator = new Simulator(seed, 2);
        setHubLink(LinkConditions.LOCAL.withRoundTripMs(HUB_ROUND_TRIP_MS));
        hubs = new ScriptedHubs(simulator);
        hubs.setFormatVersion(shardFormatVersion);
        for (NodeId member : MEMBERS) {
            try {
                RaftReplicaFactory.formatDisk(getHost(member).getDisk(), member);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            startNode(member);
        }
        waitForMode("connected");
    }

    static Map<String, Object> createLine(String sku, long quantity) {
        return Map.of("sku", sku, "quantity", quantity);
    }

    static Map<String, Object> createBasket(String sku, long quantity) {
        return Map.of("lines", List.of(createLine(sku, quantity)));
    }

    void setHubLink(LinkConditions conditions) {
        simulator
                .getNetwork()
                .setConditions((from, to) -> from.role() == to.role() ? LinkConditions.LOCAL : conditions);
    }

    SimulatedHost getHost(NodeId node) {
        return simulator.getHost(node);
    }

    void startNode(NodeId member) {
        NodeContext context = RevocationNetwork.wrapContext(
                StarvableLoop.wrapContext(getHost(member).start(), () -> backgroundDelayMs), () -> revocationCount);
        RaftReplicaFactory factory = new RaftReplicaFactory(context, RaftSettings.STORE.withSnapshotInterval(50));
        StoreNode node = StoreNode.start(
                context,
                new OverloadableReplicas(factory, () -> isOverloaded),
                1,
                GiftCardHasher.createInsecure(),
                settings);
        node.registerRoutes(getHost(member).getRoutes());
        nodes.put(member, node);
    }

    StoreState getState(NodeId member) {
        return nodes.get(member).getState();
    }

    NodeId getLeader() {
        for (int attempt = 0; attempt < 20; attempt++) {
            for (NodeId member : MEMBERS) {
                if (getHost(member).isRunning()
                        && await(sendGet(member, "/v1/status"))
                                .body()
                                .path("is_leader")
                                .asBoolean()) {
                    return member;
                }
            }
        }
        throw new AssertionError("the store has no leader");
    }

    List<NodeId> getFollowers() {
        NodeId leader = getLeader();
        return MEMBERS.stream().filter(member -> !member.equals(leader)).toList();
    }

    /** Sends the store a new item with its first slice, and returns the key. */
    long addItem(String sku, long slice) {
        int shard = Skus.getShard(sku, 2);
        int index = itemCounts[shard - 1]++;
        CatalogPage.Builder page =
                CatalogPage.newBuilder().setFirstIndex(index).addSkus(sku).addSlices(slice);
        hubs.pushDirectives(hubs.shards.get(shard - 1), Directive.newBuilder().setCatalogPage(page));
        waitForDirectives();
        return Keys.ofItem(index, shard, 2);
    }

    long addAccount(String account, long balance, long slice) {
        long key = Keys.ofAccount(account);
        hubs.openingBalances.put(key, balance);
        hubs.pushGrant(key, slice);
        waitForDirectives();
        return key;
    }

    /** Sends {@code directives} from the shard of {@code key}, and waits until the store has applied them. */
    void applyDirectives(long key, Directive.Builder... directives) {
        hubs.pushDirectives(hubs.getShardOfKey(key), directives);
        waitForDirectives();
    }

    void waitForDirectives() {
        simulator.runUntil(() -> hubs.shards.stream().noneMatch(ScriptedShard::hasPendingDirectives));
    }

    /** Returns what the shard has merged of {@code key}, once it has merged all that the store has recorded. */
    KeySum getMergedTotals(long key) {
        long position = get("/v1/status").body().path("position").asLong();
        simulator.runUntil(() -> hubs.shards.stream().allMatch(shard -> shard.mergedPosition >= position));
        return hubs.getShardOfKey(key).getTotals(key);
    }

    void cutLink() {
        simulator.getNetwork().isolate(node -> node.role() == NodeId.Role.STORE);
    }

    void partitionStore() {
        cutLink();
        waitForMode("partitioned");
    }

    /** The store's mode is partitioned as soon as one lease has lapsed, so this also waits for the other shard's. */
    void waitForPartition() {
        waitForMode("partitioned");
        simulator.runUntil(() -> nodes.values().stream()
                .anyMatch(node -> node.isLeader()
                        && !node.getState().getSession(1).isLive()
                        && !node.getState().getSession(2).isLive()));
    }

    void reconnectStore() {
        simulator.getNetwork().healAll();
        waitForMode("connected");
    }

    void waitForMode(String mode) {
        for (int attempt = 0; attempt < 1_000 && !get("/v1/status").getMode().equals(mode); attempt++) {
            simulator.runFor(50);
        }
        assertThat(get("/v1/status").getMode()).isEqualTo(mode);
    }

    long getSlice(String sku) {
        return get("/v1/items/" + sku).body().required("slice").asLong();
    }

    /** Returns {@code fields} with the till and its next sequence, unless they have their own. */
    Map<String, Object> createBody(Map<String, ?> fields) {
        Map<String, Object> body = new TreeMap<>(Map.of("till", TILL, "sequence", ++lastSequence));
        body.putAll(fields);
        return body;
    }

    Answer sellItem(String sku, long quantity) {
        return await(sendSale(sku, quantity));
    }

    CompletableFuture<HttpResponse> sendSale(String sku, long quantity) {
        return sendPost(getRunningNode(), "/v1/sales", createBody(createBasket(sku, quantity)));
    }

    Answer postOperation(String path, Map<String, ?> fields) {
        return post(path, createBody(fields));
    }

    Answer post(String path, Map<String, ?> body) {
        return await(sendPost(getRunningNode(), path, body));
    }

    Answer get(String path) {
        return await(sendGet(getRunningNode(), path));
    }

    Answer delete(String path) {
        return await(getHost(getRunningNode()).sendRequest("DELETE", path, Map.of(), new byte[0]));
    }

    CompletableFuture<HttpResponse> sendPost(NodeId node, String path, Map<String, ?> body) {
        return getHost(node).sendPost(path, Json.MAPPER.writeValueAsString(body));
    }

    CompletableFuture<HttpResponse> sendGet(NodeId node, String path) {
        return getHost(node).sendGet(path);
    }

    Answer await(CompletableFuture<HttpResponse> pending) {
        HttpResponse response = simulator.await(pending);
        return new Answer(response.status(), Json.MAPPER.readTree(response.body()), response.headers());
    }

    NodeId getRunningNode() {
        return MEMBERS.stream()
                .filter(member -> getHost(member).isRunning())
                .findFirst()
                .orElseThrow();
    }
}
