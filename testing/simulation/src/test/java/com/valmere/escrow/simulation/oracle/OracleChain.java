package com.valmere.escrow.simulation.oracle;

import static java.util.stream.Collectors.toSet;

import com.valmere.escrow.hub.HubSettings;
import com.valmere.escrow.hub.outbox.HttpSender;
import com.valmere.escrow.hub.outbox.Receiver;
import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulation.SimulatedCluster;
import com.valmere.escrow.simulation.SingleReplica;
import com.valmere.escrow.simulator.Simulator;
import com.valmere.escrow.store.StoreSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Production stores of one node each, and one replicated shard. Its only faults are cuts and wrong clocks. */
final class OracleChain {
    static final int HUB = 0;

    private static final long STARTUP_TIME_MS = 8_000;
    private static final long RETRY_DELAY_MS = 200;
    private static final long TIMEOUT_MS = 120_000;

    record Answer(int status, JsonNode body) {
        boolean isAccepted() {
            return status / 100 == 2;
        }

        JsonNode requireBody() {
            if (!isAccepted()) {
                throw new IllegalStateException("expected status 2xx, got " + this);
            }
            return body;
        }
    }

    private final Simulator simulator = new Simulator(1, 1);
    private final BitSet cutStores = new BitSet();
    private final Set<Long> compensationIds = new HashSet<>();

    OracleChain(int storeCount) {
        HttpSender supplier = (_, _, _, _) -> CompletableFuture.completedFuture(new HttpSender.Answered(200));
        Receiver receiver = new Receiver(URI.create("http://supplier.invalid/"), Long.MAX_VALUE);
        SimulatedCluster cluster = new SimulatedCluster(
                simulator,
                new HubSettings(storeCount, receiver, null, supplier),
                StoreSettings.DEFAULT,
                storeCount,
                1,
                context -> context.id().role() == NodeId.Role.HUB
                        ? new RaftReplicaFactory(context, RaftSettings.SHARD)
                        : SingleReplica.createFactory(context));
        simulator.getNetwork().cutOneWay((sender, recipient) -> isCut(sender) || isCut(recipient));
        try {
            cluster.startNewNodes(cluster.getNodeIds());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        simulator.runFor(STARTUP_TIME_MS);
    }

    void setCut(int store, boolean isCut) {
        cutStores.set(store, isCut);
    }

    void shiftWallClock(int store, long hourCount) {
        simulator
                .getHost(NodeId.ofStore(store, 1))
                .shiftWallClock(Duration.ofHours(hourCount).toMillis());
    }

    void runFor(long durationMs) {
        simulator.runFor(durationMs);
    }

    long getTimeMs() {
        return simulator.getTimeMs();
    }

    void awaitAll(List<CompletableFuture<Void>> futures) {
        await(CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new)));
    }

    /** Repeats the request until {@code store}, or the hub if that is {@link #HUB}, gives a final answer. */
    CompletableFuture<Answer> sendRequest(
            int store, String method, String target, Map<String, String> headers, Object body) {
        NodeId node = store == HUB ? NodeId.ofHub(1, 1) : NodeId.ofStore(store, 1);
        byte[] bytes = body == null ? new byte[0] : Json.MAPPER.writeValueAsBytes(body);
        return simulator
                .getHost(node)
                .sendRequest(method, target, headers, bytes)
                .thenCompose(response -> {
                    CompletableFuture<Answer> answer = new CompletableFuture<>();
                    Answer received = new Answer(response.status(), Json.MAPPER.readTree(response.body()));
                    boolean isFinal = response.status() != 429 && response.status() != 503;
                    // A separate event, so that the caller does not run inside the node's task.
                    simulator.schedule(isFinal ? 0 : RETRY_DELAY_MS, () -> answer.complete(received));
                    return isFinal
                            ? answer
                            : answer.thenCompose(_ -> sendRequest(store, method, target, headers, body));
                });
    }

    /** Returns the fields of all items at the hubs. */
    List<JsonNode> listItems() {
        return readBody(HUB, "/v1/items?limit=10000")
                .required("items")
                .valueStream()
                .toList();
    }

    /** Returns the compensations that no earlier call has returned. */
    List<JsonNode> pollCompensations() {
        return readBody(HUB, "/v1/compensations?limit=10000")
                .required("compensations")
                .valueStream()
                .filter(compensation ->
                        compensationIds.add(compensation.required("id").asLong()))
                .toList();
    }

    /** Returns the items that an operator finds in the recounts or the discrepancies. */
    Set<String> listReportedSkus() {
        return Stream.of("recounts", "discrepancies")
                .flatMap(list -> readBody(HUB, "/v1/" + list + "?limit=10000")
                        .required(list)
                        .valueStream())
                .map(row -> row.path("sku").asString(""))
                .collect(toSet());
    }

    /** Throws if the audit finds a difference. Call it only while all stores are connected. */
    void requireCleanAudit() {
        JsonNode audit;
        do {
            audit = await(sendRequest(HUB, "PUT", "/v1/audits/1", Map.of(), null))
                    .requireBody();
        } while (audit.required("is_running").asBoolean());
        for (JsonNode hub : audit.required("hubs")) {
            if (!hub.required("error").isNull() || !hub.required("differences").isEmpty()) {
                throw new IllegalStateException("expected a clean audit, got " + hub);
            }
        }
    }

    String readMode(int store, String sku) {
        return readBody(store, "/v1/items/" + sku).required("mode").asString();
    }

    private JsonNode readBody(int store, String target) {
        return await(sendRequest(store, "GET", target, Map.of(), null)).requireBody();
    }

    private <T> T await(CompletableFuture<T> future) {
        simulator.runUntil(future::isDone, TIMEOUT_MS);
        return future.join();
    }

    private boolean isCut(NodeId node) {
        return node.role() == NodeId.Role.STORE && cutStores.get(node.group());
    }
}
