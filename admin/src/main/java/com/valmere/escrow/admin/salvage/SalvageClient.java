package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.hub.rebuild.RebuiltStore;
import com.valmere.escrow.hub.rebuild.SalvageStatus;
import com.valmere.escrow.hub.rebuild.SalvagedPage;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.store.salvage.LogSummary;
import com.valmere.escrow.store.salvage.PreservedLogs;
import com.valmere.escrow.store.salvage.RefusedSequences;
import com.valmere.escrow.store.salvage.SalvageEndpoints;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The HTTP calls of a salvage.
 *
 * @param maxUploadedPositionByStore for the paused stores whose steps need only two hubs, the last position that a hub may have fetched
 */
record SalvageClient(NodeCaller caller, Map<Integer, Long> maxUploadedPositionByStore) {
    static final String MERGE_QUERY = "?resync=merge";

    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RECONCILIATION_TIMEOUT = Duration.ofSeconds(15);

    /** A store reports twice a second. */
    private static final long MAX_LINK_SILENCE_MS = 3_000;

    SalvageClient(NodeAccess access, Duration timeout) {
        this(new NodeCaller(access, timeout), new ConcurrentHashMap<>());
    }

    SalvageClient withTimeout(Duration newTimeout) {
        return new SalvageClient(caller.withTimeout(newTimeout), maxUploadedPositionByStore);
    }

    /** Returns nothing if the ledger has no such store. */
    Optional<SalvageStatus> findStatus(int store) {
        NodeAccess.Response response =
                caller.sendUntilAnswered(listHubNodes(), "GET", getStorePath(store, "/salvage"), null);
        return response.body().path("code").asString("").equals("unknown_store")
                ? Optional.empty()
                : Optional.of(NodeCaller.parseBody(response, SalvageStatus.class));
    }

    SalvageStatus getStatus(int store) {
        return findStatus(store).orElseThrow(() -> new CommandException("the ledger has no store " + store + "."));
    }

    /** Returns whether all three hubs answer, and none has archived {@code store} through {@code position}. */
    boolean probeHistoryLoss(int store, long position) {
        return NodeId.ofHub(1, Keys.getHomeShard(store, caller.access().getShardCount())).getGroupMembers().stream()
                .allMatch(node -> caller.probeNode(node, getStorePath(store, "/salvage"), SalvageStatus.class)
                        .filter(status -> status.archivedPosition() < position)
                        .isPresent());
    }

    JsonNode readHistoryPage(int store, long afterPosition) {
        return callHubs(
                "GET", "/v1/stores/" + store + "/operations?limit=1000&after=" + afterPosition, null, JsonNode.class);
    }

    /** Returns the stores from which a shard has just heard. */
    Set<Integer> listLinkedStores() {
        return callHubs("GET", "/v1/links", null, JsonNode.class)
                .required("links")
                .valueStream()
                .filter(link -> link.hasNonNull("gateway_hub")
                        && link.required("silence_ms").asLong() <= MAX_LINK_SILENCE_MS)
                .map(link -> link.required("store").asInt())
                .collect(Collectors.toSet());
    }

    void openStore(int store) {
        callHubs("PUT", "/v1/stores/" + store, null, JsonNode.class);
    }

    /** Throws unless the hubs can run every step that follows the fence. */
    void checkSalvage(int store) {
        callHubs("GET", getStorePath(store, "/salvage-check"), null, JsonNode.class);
    }

    void fenceStore(int store, long position, SalvageStatus status) {
        callHubs(
                "POST",
                getStorePath(store, "/fence?position=" + position + formatMaxCursor(status)),
                null,
                JsonNode.class);
    }

    /** {@code query} is empty, or starts with a question mark. */
    RebuiltStore rebuildStore(int store, String query) {
        return NodeCaller.parseBody(sendRebuild(store, query, null, _ -> false), RebuiltStore.class);
    }

    /** Runs the merge that closes the history, and returns false if the store is connected. */
    boolean tryCloseHistory(int store) {
        return tryRebuildStore(store, MERGE_QUERY, null);
    }

    /** Offers the running store its restart point. One that is connected has restarted through an attempt whose response was lost. */
    void restartStore(int store, LogSalvager.Statements statements) {
        tryRebuildStore(
                store,
                "?resync=restart&salvaged_logs=" + String.join(",", statements.logIds()),
                Map.of(
                        "conflict_hashes",
                        statements.conflicts().stream()
                                .map(Identity::computeHash)
                                .toList()));
    }

    private boolean tryRebuildStore(int store, String query, @Nullable Object body) {
        Predicate<NodeAccess.Response> isStoreConnected =
                response -> response.body().path("code").asString("").equals("store_connected");
        NodeAccess.Response response = sendRebuild(store, query, body, isStoreConnected);
        if (isStoreConnected.test(response)) {
            return false;
        }
        NodeCaller.parseBody(response, RebuiltStore.class);
        return true;
    }

    /** Each attempt names the current cursor, because a stalled hub may run it after another hub has run the later steps. */
    private NodeAccess.Response sendRebuild(
            int store, String query, @Nullable Object body, Predicate<NodeAccess.Response> isFinal) {
        String target = getStorePath(store, "/rebuild" + query);
        Long position = maxUploadedPositionByStore.get(store);
        return caller.sendUntilAnswered(
                listHubNodes(),
                "POST",
                () -> position == null
                        ? target
                        : target + "&max_uploaded_position=" + position + formatMaxCursor(getStatus(store)),
                body,
                isFinal);
    }

    private static String formatMaxCursor(SalvageStatus status) {
        return "&max_cursor="
                + status.sessions().stream()
                        .mapToLong(SalvageStatus.ShardSession::cursor)
                        .max()
                        .orElseThrow();
    }

    /** Has no effect if {@code skus} contradict the catalog of {@code shard}, or no restore can have lost them. */
    void createItems(int store, int shard, int firstIndex, List<String> skus) {
        salvagePage(
                store,
                RefusedSequences.createEmptyPage(store)
                        .setCatalogShard(shard)
                        .setCatalogPage(CatalogPage.newBuilder()
                                .setFirstIndex(firstIndex)
                                .addAllSkus(skus))
                        .build());
    }

    SalvagedPage salvagePage(int store, LogPage page) {
        return NodeCaller.parseBody(sendPage(store, page), SalvagedPage.class);
    }

    NodeAccess.Response sendPage(int store, LogPage page) {
        Long position = maxUploadedPositionByStore.get(store);
        String query = position == null ? "" : "?max_uploaded_position=" + position;
        return caller.sendUntilAnswered(
                listHubNodes(),
                "POST",
                getStorePath(store, "/salvage" + query),
                Map.of("page", Base64.getEncoder().encodeToString(page.toByteArray())));
    }

    /**
     * Returns what each node of {@code store} holds, without the nodes that do not answer one request. It waits for a node that
     * has just returned to delete its redundant logs.
     */
    Map<NodeId, SalvageEndpoints.NodeLogs> probeNodes(int store) {
        Map<NodeId, SalvageEndpoints.NodeLogs> logsByNode = new LinkedHashMap<>();
        caller.withTimeout(RECONCILIATION_TIMEOUT).waitUntil(() -> {
            logsByNode.putAll(probeNodesOnce(store));
            return logsByNode.values().stream()
                    .flatMap(logs -> logs.preservedLogs().stream())
                    .noneMatch(PreservedLogs.Description::isPending);
        });
        return logsByNode;
    }

    private Map<NodeId, SalvageEndpoints.NodeLogs> probeNodesOnce(int store) {
        Map<NodeId, SalvageEndpoints.NodeLogs> logsByNode = new LinkedHashMap<>();
        caller.access()
                .mapAll(
                        listStoreNodes(store),
                        node -> caller.probeNode(node, "/internal/logs", SalvageEndpoints.NodeLogs.class)
                                .map(logs -> Map.entry(node, logs)))
                .forEach(answer -> answer.ifPresent(entry -> logsByNode.put(entry.getKey(), entry.getValue())));
        return logsByNode;
    }

    /** Returns nothing if none of {@code nodes} has a quorum, even after the time for an election. */
    Optional<LogSummary> probeSummary(Collection<NodeId> nodes, SalvageStatus status) {
        List<LogSummary> summaries = new ArrayList<>();
        caller.withTimeout(ELECTION_TIMEOUT)
                .waitUntil(() -> nodes.stream()
                        .flatMap(node -> caller.probeNode(node, getSummaryPath(status), LogSummary.class).stream())
                        .anyMatch(summaries::add));
        return summaries.stream().findFirst();
    }

    LogSummary getSummary(int store, SalvageStatus status) {
        return caller.callNodes(listStoreNodes(store), "GET", getSummaryPath(status), null, LogSummary.class);
    }

    boolean isConnected(int store) {
        JsonNode status = caller.callNodes(listStoreNodes(store), "GET", "/v1/status", null, JsonNode.class);
        return status.required("mode").asString().equals(Mode.CONNECTED.getApiName());
    }

    static List<NodeId> listStoreNodes(int store) {
        return NodeId.ofStore(store, 1).getGroupMembers();
    }

    private List<NodeId> listHubNodes() {
        return IntStream.rangeClosed(1, caller.access().getShardCount())
                .boxed()
                .flatMap(shard -> NodeId.ofHub(1, shard).getGroupMembers().stream())
                .toList();
    }

    private <T> T callHubs(String method, String target, @Nullable Object body, Class<T> type) {
        return caller.callNodes(listHubNodes(), method, target, body, type);
    }

    private static String getStorePath(int store, String suffix) {
        return "/internal/stores/" + store + suffix;
    }

    private static String getSummaryPath(SalvageStatus status) {
        return "/internal/log-summary?" + formatStampPositions(status.stampPositions());
    }

    static String formatStampPositions(List<Long> positions) {
        return "stamp_positions=" + positions.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
}
