package com.valmere.escrow.hub;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.backup.BackupSettings;
import com.valmere.escrow.hub.backup.SimulatedRepository;
import com.valmere.escrow.hub.outbox.HttpSender;
import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.actions.AdminActions;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Three hubs of production nodes in the simulator, 25 ms apart and 20 ms from the stores. */
public final class SimulatedHubs {
    public static final int SHARD_COUNT = 2;
    private static final HttpSender UNUSED_SENDER = (_, _, _, _) -> new CompletableFuture<>();

    public record Response(int status, JsonNode body, Map<String, String> headers) {
        public String getText(String field) {
            return body.required(field).asString();
        }

        public long getLong(String field) {
            return body.required(field).asLong();
        }
    }

    public final Simulator simulator;
    public final SimulatedRepository repository;
    private final HubSettings settings;
    private final RaftSettings raftSettings;
    private final Map<NodeId, HubNode> nodes = new HashMap<>();
    private final Map<NodeId, EventLoop> loops = new HashMap<>();
    private boolean recordsActions;

    public SimulatedHubs(long seed, int storeCount) {
        this(new Simulator(seed, SHARD_COUNT), new HubSettings(storeCount, null, null, UNUSED_SENDER));
    }

    /** Hubs whose settings have no backup get {@link #repository}. */
    public SimulatedHubs(Simulator simulator, HubSettings settings) {
        this(simulator, settings, RaftSettings.SHARD);
    }

    public static SimulatedHubs createWithSnapshotInterval(int entryCount) {
        return new SimulatedHubs(
                new Simulator(1, SHARD_COUNT),
                new HubSettings(1, null, null, UNUSED_SENDER),
                RaftSettings.SHARD.withSnapshotInterval(entryCount));
    }

    private SimulatedHubs(Simulator simulator, HubSettings settings, RaftSettings raftSettings) {
        this.raftSettings = raftSettings;
        this.simulator = simulator;
        this.repository = new SimulatedRepository(simulator);
        this.settings = settings.backup().equals(BackupSettings.NONE)
                ? settings.withBackup(repository.getSettings())
                : settings;
        simulator.getNetwork().setConditions(SimulatedHubs::getLinkConditions);
        for (int shard = 1; shard <= SHARD_COUNT; shard++) {
            for (NodeId id : NodeId.ofHub(1, shard).getGroupMembers()) {
                try {
                    RaftReplicaFactory.formatDisk(simulator.getHost(id).getDisk(), id);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                startNode(id);
            }
        }
        IntStream.rangeClosed(1, SHARD_COUNT).forEach(this::awaitLeader);
    }

    public static LinkConditions getLinkConditions(NodeId sender, NodeId recipient) {
        if (sender.role() != recipient.role()) {
            return LinkConditions.LOCAL.withRoundTripMs(20);
        }
        return sender.replica() == recipient.replica()
                ? LinkConditions.LOCAL
                : LinkConditions.LOCAL.withRoundTripMs(25);
    }

    public void startNode(NodeId id) {
        SimulatedHost host = simulator.getHost(id);
        NodeContext context = host.start();
        HubNode node = HubNode.start(context, new RaftReplicaFactory(context, raftSettings), settings);
        node.registerRoutes(
                recordsActions
                        ? new AdminActions(context, host.getRoutes(), node.getActionBackup())
                        : host.getRoutes());
        nodes.put(id, node);
        loops.put(id, context.loop());
    }

    /** Restarts all nodes with the log of administrative actions, which a production process has. */
    public void restartWithActionLog() {
        recordsActions = true;
        for (NodeId id : nodes.keySet().stream()
                .sorted(Comparator.comparing(NodeId::toString))
                .toList()) {
            simulator.getHost(id).crash();
            startNode(id);
        }
        simulator.runFor(10_000);
    }

    /** See {@link SimulatedRepository#disconnectNode}. */
    public void disconnectRepository(NodeId id, boolean hangs) {
        repository.disconnectNode(loops.get(id), hangs);
    }

    /** Destroys every node, restores it from {@link #repository}, and waits for the leaders. */
    public void destroyAndRestore() throws IOException {
        nodes.keySet().forEach(node -> simulator.getHost(node).losePower());
        simulator.runFor(1_000);
        for (int shard = 1; shard <= SHARD_COUNT; shard++) {
            repository.restoreShard(shard, false);
            NodeId.ofHub(1, shard).getGroupMembers().forEach(this::startNode);
        }
        IntStream.rangeClosed(1, SHARD_COUNT).forEach(this::awaitLeader);
    }

    /** Begins what SIGTERM does. */
    public void stopNodeGracefully(NodeId id) {
        nodes.get(id).prepareShutdown().thenRun(() -> simulator.schedule(0, simulator.getHost(id)::crash));
    }

    public NodeId awaitLeader(int shard) {
        for (int attempt = 0; attempt < 300; attempt++) {
            for (NodeId id : NodeId.ofHub(1, shard).getGroupMembers()) {
                if (simulator.getHost(id).isRunning()
                        && send(id, "GET", "/v1/status", "")
                                .body()
                                .required("is_leader")
                                .asBoolean()) {
                    return id;
                }
            }
            simulator.runFor(100);
        }
        throw new AssertionError("shard " + shard + " elected no leader");
    }

    /** Returns a node that is running. */
    public NodeId getAnyNode() {
        return NodeId.ofHub(1, 1).getGroupMembers().stream()
                .filter(id -> simulator.getHost(id).isRunning())
                .findFirst()
                .orElseThrow();
    }

    /** In {@code body}, an apostrophe stands for a quotation mark. {@code headers} alternates names and values. */
    public CompletableFuture<HttpResponse> sendAsync(
            NodeId node, String method, String target, String body, String... headers) {
        Map<String, String> headerMap = headers.length == 0 ? Map.of() : Map.of(headers[0], headers[1]);
        return simulator
                .getHost(node)
                .sendRequest(method, target, headerMap, body.replace('\'', '"').getBytes(UTF_8));
    }

    public Response send(NodeId node, String method, String target, String body, String... headers) {
        HttpResponse response = simulator.await(sendAsync(node, method, target, body, headers));
        return new Response(response.status(), Json.MAPPER.readTree(response.body()), response.headers());
    }

    public Response send(String method, String target, String body) {
        return send(getAnyNode(), method, target, body);
    }

    /** Returns a response whose status is 200. */
    public Response get(String target) {
        Response response = send("GET", target, "");
        assertThat(response.status()).as("GET %s: %s", target, response.body()).isEqualTo(200);
        return response;
    }

    public Response adjustItem(String sku, String idempotencyKey, String body) {
        return send(getAnyNode(), "POST", "/v1/items/" + sku + "/adjustments", body, "Idempotency-Key", idempotencyKey);
    }

    public void importProduct(String sku, long stock) {
        String body = "{'rows':[{'sku':'%s','name':'Test','unit':'each','stock':%d}]}".formatted(sku, stock);
        assertThat(send("POST", "/v1/imports/products", body).getLong("applied_count"))
                .isEqualTo(1);
        assertThat(get("/v1/propagation").getLong("lagging_store_count")).isZero();
    }

    /** Follows {@code next} to the last page. {@code target} must have a query string. */
    public List<JsonNode> listAll(String target, String listName) {
        List<JsonNode> elements = new ArrayList<>();
        for (String after = "0"; after != null; ) {
            JsonNode page = get(target + "&after=" + after).body();
            page.required(listName).forEach(elements::add);
            after = page.required("next").isNull() ? null : page.get("next").asString();
        }
        return elements;
    }
}
