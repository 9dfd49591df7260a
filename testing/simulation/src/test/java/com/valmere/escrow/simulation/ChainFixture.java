package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.HubSettings;
import com.valmere.escrow.hub.backup.SimulatedRepository;
import com.valmere.escrow.hub.outbox.HttpSender;
import com.valmere.escrow.hub.outbox.Receiver;
import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.SimulatedNetwork;
import com.valmere.escrow.simulator.Simulator;
import com.valmere.escrow.store.StoreSettings;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import tools.jackson.databind.JsonNode;

/** A simulated chain of three stores and two shards on production nodes, with three items and one account. */
abstract class ChainFixture {
    static final List<NodeId> HUB_NODES = List.of(NodeId.ofHub(1, 1), NodeId.ofHub(2, 2));
    static final int SHARD_COUNT = 2;
    static final String ACCOUNT = "4711";
    static final long SETTLE_TIME_MS = 15_000;
    static final long COMPACTION_TIME_MS = 140_000;

    final Simulator simulator = new Simulator(1, SHARD_COUNT);
    final ApiClient client = new ApiClient(simulator, _ -> false);
    final SimulatedRepository repository = new SimulatedRepository(simulator);
    SimulatedCluster cluster;
    int supplierRequestCount;
    int supplierStatus = 200;
    int lastSequence;

    @BeforeEach
    void startChain() throws IOException {
        HttpSender supplier = (_, _, _, _) -> {
            supplierRequestCount++;
            return CompletableFuture.completedFuture(new HttpSender.Answered(supplierStatus));
        };
        HubSettings settings = new HubSettings(
                3,
                new Receiver(URI.create("http://supplier.test"), getDeduplicationWindowMs()),
                getCompensationWebhook(),
                supplier,
                hasRepository() ? repository.getSettings() : repository.getUnconfiguredSettings());
        cluster = new SimulatedCluster(simulator, settings, getStoreSettings(), 3, 3, this::createReplicaFactory);
        cluster.startNewNodes(cluster.getNodeIds());
        for (String sku : List.of("apple", "bread", "cheese")) {
            callHub(
                    "POST",
                    "/v1/imports/products",
                    Map.of("rows", List.of(Map.of("sku", sku, "name", sku, "unit", "each", "stock", 9_000))));
        }
        callHub(
                "POST",
                "/v1/imports/accounts",
                Map.of("rows", List.of(Map.of("account", ACCOUNT, "points", 1_000, "home_store", 1))));
        simulator.runFor(5_000);
    }

    Replica.Factory createReplicaFactory(NodeContext context) {
        return new RaftReplicaFactory(
                context, context.id().role() == NodeId.Role.HUB ? RaftSettings.SHARD : getStoreRaftSettings());
    }

    /** A test that restores copies of the hubs' disks needs false: with a repository, they stop themselves. */
    boolean hasRepository() {
        return true;
    }

    StoreSettings getStoreSettings() {
        return StoreSettings.DEFAULT;
    }

    RaftSettings getStoreRaftSettings() {
        return RaftSettings.STORE;
    }

    Receiver getCompensationWebhook() {
        return null;
    }

    long getDeduplicationWindowMs() {
        return Long.MAX_VALUE;
    }

    Map<NodeId, SimulatedDisk> createBackups(List<NodeId> nodes) {
        Map<NodeId, SimulatedDisk> backups = new HashMap<>();
        nodes.forEach(
                node -> backups.put(node, simulator.getHost(node).getDisk().copy()));
        return backups;
    }

    void restoreBackups(List<NodeId> nodes, Map<NodeId, SimulatedDisk> backups) throws IOException {
        for (NodeId node : nodes) {
            SimulatedHost host = simulator.getHost(node);
            host.crash();
            host.replaceDisk(backups.get(node));
            HostSteps.trustDisk(simulator, node);
        }
        // The last messages of the lost nodes would show the restored ones that they are copies.
        simulator.runFor(1_000);
        nodes.forEach(cluster::startNode);
    }

    void shiftWallClocks(List<NodeId> nodes, int dayCount) {
        nodes.forEach(node ->
                simulator.getHost(node).shiftWallClock(Duration.ofDays(dayCount).toMillis()));
    }

    /** Deletes the files without a delay. */
    long pruneHistory(int retentionDays) {
        return saveCheckpoint(retentionDays, "&deletion_delay_days=0");
    }

    long saveCheckpoint(int retentionDays, String querySuffix) {
        String target = "/v1/checkpoints/" + retentionDays + "?retention_days=" + retentionDays + querySuffix;
        return client.await(Request.ofWrite(HUB_NODES.subList(0, 1), "PUT", target, null))
                .get("pruned_operation_count")
                .asLong();
    }

    SimulatedNetwork.Cut blockUploads() {
        return simulator
                .getNetwork()
                .addFilter((sender, _, channel, _) -> sender.role() == NodeId.Role.HUB || channel != Channel.ARCHIVE);
    }

    /** Returns once store 1 is partitioned, although its history still reaches the archive. */
    SimulatedNetwork.Cut blockReports() {
        SimulatedNetwork.Cut filter = simulator
                .getNetwork()
                .addFilter((sender, _, channel, _) -> !isStore(sender, 1) || channel != Channel.SESSION);
        simulator.runFor(SETTLE_TIME_MS);
        return filter;
    }

    /** Sets the round trip between the hubs and the store nodes that match {@code isSlow}. */
    void setHubRoundTrip(Predicate<NodeId> isSlow, int roundTripMs) {
        LinkConditions slowLink = LinkConditions.LOCAL.withRoundTripMs(roundTripMs);
        simulator
                .getNetwork()
                .setConditions((sender, recipient) ->
                        sender.role() != recipient.role() && (isSlow.test(sender) || isSlow.test(recipient))
                                ? slowLink
                                : SimulatedCluster.getDefaultConditions(sender, recipient));
    }

    static boolean isStore(NodeId node, int store) {
        return node.role() == NodeId.Role.STORE && node.group() == store;
    }

    void assertCleanAudit() {
        assertThat(runAudit("")).hasSize(3).allSatisfy(hub -> {
            assertThat(hub.get("error").isNull()).as("%s", hub).isTrue();
            assertThat(hub.get("differences")).isEmpty();
            assertThat(hub.get("pending_gift_card_count").asInt()).isZero();
        });
    }

    JsonNode runAudit(String query) {
        return client.runAudit(HUB_NODES.getFirst(), query);
    }

    /** Reads one element a page, which exercises the cursor of every section. */
    List<JsonNode> listDiscrepancies() {
        List<JsonNode> discrepancies = new ArrayList<>();
        for (String after = "0"; after != null; ) {
            JsonNode page =
                    client.await(Request.ofGet(HUB_NODES.subList(0, 1), "/v1/discrepancies?limit=1&after=" + after));
            page.get("discrepancies").forEach(discrepancies::add);
            after = page.get("next").stringValue();
        }
        return discrepancies;
    }

    JsonNode callHub(String method, String target, Object body) {
        return client.await(Request.ofWrite(HUB_NODES, method, target, body));
    }

    void adjustItem(String idempotencyKey) {
        client.await(new Request(
                HUB_NODES,
                "POST",
                "/v1/items/apple/adjustments",
                Map.of("Idempotency-Key", idempotencyKey),
                Map.of("quantity", 1, "reason", "count")));
    }

    JsonNode sellItems(int store, long quantity) {
        return postOperation(store, "/v1/sales", Map.of("lines", createLines(quantity)));
    }

    int payByCard(int store, String code, int amount) {
        Map<String, ?> payment = Map.of("lines", List.of(), "gift_card", Map.of("code", code, "amount", amount));
        return client.awaitAnswer(createWrite(store, "/v1/sales", payment)).status();
    }

    String issueCard(int store, int amount) {
        String code = postOperation(store, "/v1/gift-cards", Map.of("amount", amount))
                .get("code")
                .asString();
        simulator.runFor(1_000);
        return code;
    }

    /** Returns the new card's code. */
    String issueGiftCard(int store, long amount) {
        return postOperation(store, "/v1/gift-cards", Map.of("amount", amount))
                .get("code")
                .asString();
    }

    JsonNode postOperation(int store, String path, Map<String, ?> fields) {
        return client.await(createWrite(store, path, fields));
    }

    Request createWrite(int store, String path, Map<String, ?> fields) {
        Map<String, Object> body = new HashMap<>(fields);
        body.putAll(Map.of("till", "t", "sequence", ++lastSequence));
        return Request.ofWrite(ApiClient.getStoreNodes(store), "POST", path, body);
    }

    static List<Map<String, ?>> createLines(long quantity) {
        return List.of(
                Map.of("sku", "apple", "quantity", quantity),
                Map.of("sku", "bread", "quantity", quantity),
                Map.of("sku", "cheese", "quantity", quantity));
    }
}
