package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.hub.http.ResyncStatus;
import com.valmere.escrow.hub.rebuild.RebuiltStore;
import com.valmere.escrow.hub.rebuild.SalvageStatus;
import com.valmere.escrow.hub.rebuild.SalvagedPage;
import com.valmere.escrow.protocol.CountDecisionPages;
import com.valmere.escrow.protocol.ImportDependencies;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.block.RangeDigest;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.store.salvage.LogSummary;
import com.valmere.escrow.store.salvage.PreservedLogs;
import com.valmere.escrow.store.salvage.SalvageEndpoints;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The HTTP calls of a salvage. Each is repeated at each node in turn until {@code timeout}, and a refusal throws a
 * {@link CommandException}.
 *
 * @param timeoutByStore shorter timeouts for the calls to some stores, after which they throw {@link StoreTimeoutException}
 * @param maxUploadedPositionByStore for the paused stores whose steps need only two hubs, the last position that a hub may have fetched
 * @param failedHubNodes the hub nodes whose latest call failed, which are tried last
 */
record SalvageClient(
        NodeAccess access,
        Duration timeout,
        Map<Integer, Duration> timeoutByStore,
        Map<Integer, Long> maxUploadedPositionByStore,
        Set<NodeId> failedHubNodes) {
    static final String MERGE_QUERY = "?resync=merge";

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(4);
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RECONCILIATION_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private static final int MAX_DEPENDENCY_COUNT = 2_000;

    /** A store reports twice a second. */
    private static final long MAX_LINK_SILENCE_MS = 3_000;

    static final class StoreTimeoutException extends CommandException {
        private static final long serialVersionUID = 1;

        final transient List<NodeId> nodes;

        StoreTimeoutException(List<NodeId> nodes) {
            super("none of " + nodes + " answers.");
            this.nodes = nodes;
        }
    }

    SalvageClient(NodeAccess access, Duration timeout) {
        this(access, timeout, new ConcurrentHashMap<>(), new ConcurrentHashMap<>(), ConcurrentHashMap.newKeySet());
    }

    SalvageClient withTimeout(Duration newTimeout) {
        return new SalvageClient(access, newTimeout, timeoutByStore, maxUploadedPositionByStore, failedHubNodes);
    }

    /** Returns nothing if the ledger has no such store. */
    Optional<SalvageStatus> findStatus(int store) {
        NodeAccess.Response response = sendUntilAnswered(listHubNodes(), "GET", getStorePath(store, "/salvage"), null);
        return response.body().path("code").asString("").equals("unknown_store")
                ? Optional.empty()
                : Optional.of(parseBody(response, SalvageStatus.class));
    }

    SalvageStatus getStatus(int store) {
        return findStatus(store).orElseThrow(() -> new CommandException("the ledger has no store " + store + "."));
    }

    /** Returns whether the hubs have archived different branches. Without all three hubs it is false, and the audit fails. */
    boolean probeArchiveFork(int store) {
        NodeId node = NodeId.ofHub(1, Keys.getHomeShard(store, access.getShardCount()));
        return sendOnce(node, "GET", getStorePath(store, "/archive-fork"), null, REQUEST_TIMEOUT)
                .body()
                .path("is_forked")
                .asBoolean(false);
    }

    /** Returns whether all three hubs answer, and none has archived {@code store} through {@code position}. */
    boolean probeHistoryLoss(int store, long position) {
        return NodeId.ofHub(1, Keys.getHomeShard(store, access.getShardCount())).getGroupMembers().stream()
                .allMatch(node -> probeNode(node, getStorePath(store, "/salvage"), SalvageStatus.class)
                        .filter(status -> status.archivedPosition() < position)
                        .isPresent());
    }

    RangeDigest readHistoryDigest(int store, long afterPosition, long lastPosition) {
        return callHubs(
                "GET",
                getStorePath(store, "/history-digest?after=" + afterPosition + "&last=" + lastPosition),
                null,
                RangeDigest.class);
    }

    JsonNode readHistoryPage(int store, long afterPosition) {
        return callHubs(
                "GET", getStorePath(store, "/operations?limit=1000&after=" + afterPosition), null, JsonNode.class);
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

    ResyncStatus getResyncStatus() {
        return callCurrentHubs("/v1/resync", ResyncStatus.class);
    }

    List<ResyncStatus.Range> listMissingRanges() {
        return readIfSupported(listHubNodes(), "/v1/resync", ResyncStatus.class)
                .map(ResyncStatus::missingRanges)
                .orElse(List.of());
    }

    void raiseHubChangeCount(int shard, long count) {
        callHubs("PUT", "/v1/resync/hub-change-count?shard=" + shard + "&count=" + count, null, JsonNode.class);
    }

    void putMissingRange(int store, long afterPosition, long lastPosition) {
        callHubs(
                "PUT",
                getStorePath(store, "/missing-range?after=" + afterPosition + "&last=" + lastPosition),
                null,
                JsonNode.class);
    }

    /** Copies the dependencies that follow {@code afterPosition} from {@code store} to the hubs. */
    void copyImportDependencies(int store, long afterPosition, boolean includesMergedRecords) {
        readIfSupported(
                        listStoreNodes(store),
                        "/v1/import-dependencies?after=" + afterPosition
                                + (includesMergedRecords ? "&merged_records=true" : ""),
                        ImportDependencies.class)
                .ifPresent(all -> {
                    addSkippedRowKeys(store, all.signupKeys(), all.firstQuantityKeys());
                    addDependencies(
                            store,
                            all.replacedRecords(),
                            rows -> new ImportDependencies(List.of(), rows, List.of(), List.of(), null, 0L));
                    addDependencies(
                            store,
                            all.mergedRecords(),
                            records -> new ImportDependencies(List.of(), List.of(), List.of(), records, null, 0L));
                    addDependencies(
                            store,
                            new ImportDependencies(
                                    List.of(),
                                    List.of(),
                                    List.of(),
                                    List.of(),
                                    all.lastVersion1Position(),
                                    all.lastVersion1TimeMs()));
                });
    }

    private <T> void addDependencies(int store, List<T> elements, Function<List<T>, ImportDependencies> partFactory) {
        elements.stream()
                .gather(Gatherers.windowFixed(MAX_DEPENDENCY_COUNT))
                .forEach(window -> addDependencies(store, partFactory.apply(window)));
    }

    private void addDependencies(int store, ImportDependencies part) {
        callHubs("POST", getStorePath(store, "/import-dependencies"), part, JsonNode.class);
    }

    /**
     * Has the hubs mark the repeated product and account rows that the operations in {@code stoppedLogs} had made them skip. It must follow
     * the merge, which tells two signups of one account apart only if it creates that account itself.
     */
    void copySkippedRowKeys(int store, List<StoppedLog> stoppedLogs) {
        if (!isReplaying(store)) {
            return;
        }
        for (StoppedLog stopped : stoppedLogs) {
            if (stopped.log().getStore() == store) {
                try {
                    addSkippedRowKeys(
                            store, stopped.log().readSignupKeys(), stopped.log().getFirstQuantityKeys());
                } catch (IOException e) {
                    throw new CommandException("cannot read " + stopped.name() + ": " + e.getMessage(), e);
                }
            }
        }
    }

    private void addSkippedRowKeys(int store, List<Long> signupKeys, List<Long> firstQuantityKeys) {
        addDependencies(
                store, signupKeys, keys -> new ImportDependencies(keys, List.of(), List.of(), List.of(), null, 0L));
        addDependencies(
                store,
                firstQuantityKeys,
                keys -> new ImportDependencies(List.of(), List.of(), keys, List.of(), null, 0L));
    }

    boolean isReplaying(int store) {
        return callHubs("GET", getStorePath(store, ""), null, JsonNode.class)
                .path("is_replaying")
                .asBoolean(false);
    }

    /** Returns whether a node of {@code store} has a quorum. */
    boolean probeQuorum(int store) {
        Set<NodeId> nodes = probeNodesOnce(store).keySet();
        return !nodes.isEmpty()
                && findStatus(store)
                        .flatMap(status -> probeSummary(nodes, status))
                        .isPresent();
    }

    /** Copies the decisions on the counts that the hubs have not merged from the running {@code store} to them. */
    void copyCountDecisions(int store) {
        readIfSupported(
                        listStoreNodes(store),
                        "/v1/count-decisions?from=" + getMergedPosition(store),
                        CountDecisionPages.class)
                .ifPresent(decisions -> addCountDecisions(store, decisions));
    }

    /** The same, from those of {@code stoppedLogs} that are of {@code store}. */
    void copyCountDecisions(int store, List<StoppedLog> stoppedLogs) {
        stoppedLogs.stream()
                .map(StoppedLog::log)
                .filter(log ->
                        log.getStore() == store && !log.getCountDecisions().isEmpty())
                .forEach(log -> addCountDecisions(
                        store, CountDecisionPages.encodeDecisions(log.getCountDecisions(), getMergedPosition(store))));
    }

    private void addCountDecisions(int store, CountDecisionPages decisions) {
        String path = getStorePath(store, "/count-decisions");
        decisions
                .pages()
                .forEach(page -> callHubs("POST", path, new CountDecisionPages(List.of(page)), JsonNode.class));
    }

    void openStore(int store) {
        callHubs("PUT", getStorePath(store, "?restored=true"), null, JsonNode.class);
    }

    /** Throws unless the hubs can run every step that follows the fence. Returns whether their histories of {@code store} are equal. */
    boolean checkSalvage(int store) {
        return !callCurrentHubs(getStorePath(store, "/salvage-check"), JsonNode.class)
                .required("is_forked")
                .asBoolean();
    }

    private <T> T callCurrentHubs(String path, Class<T> type) {
        return readIfSupported(listHubNodes(), path, type)
                .orElseThrow(() -> new CommandException("a salvage needs this release on all hub nodes."));
    }

    private <T> Optional<T> readIfSupported(List<NodeId> nodes, String path, Class<T> type) {
        return callIfSupported(nodes, "GET", path, null, type);
    }

    /** Returns nothing if the answering node runs a release that lacks {@code path}. */
    <T> Optional<T> callIfSupported(
            List<NodeId> nodes, String method, String path, @Nullable Object body, Class<T> type) {
        NodeAccess.Response response = sendUntilAnswered(nodes, method, path, body);
        return response.body().path("code").asString("").equals("unknown_path")
                ? Optional.empty()
                : Optional.of(parseBody(response, type));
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
        return parseBody(sendRebuild(store, query, _ -> false), RebuiltStore.class);
    }

    /** Runs the merge that closes the history, and returns false if the store is connected. */
    boolean tryCloseHistory(int store) {
        return tryRebuildStore(store, MERGE_QUERY);
    }

    /** Like {@link #rebuildStore}, but returns false if the store is connected. */
    boolean tryRebuildStore(int store, String query) {
        Predicate<NodeAccess.Response> isStoreConnected =
                response -> response.body().path("code").asString("").equals("store_connected");
        NodeAccess.Response response = sendRebuild(store, query, isStoreConnected);
        if (isStoreConnected.test(response)) {
            return false;
        }
        parseBody(response, RebuiltStore.class);
        return true;
    }

    /** Each attempt names the current cursor, because a stalled hub may run it after another hub has run the later steps. */
    private NodeAccess.Response sendRebuild(int store, String query, Predicate<NodeAccess.Response> isFinal) {
        String target = getStorePath(store, "/rebuild" + query);
        Long position = maxUploadedPositionByStore.get(store);
        return sendUntilAnswered(
                listHubNodes(),
                "POST",
                () -> position == null
                        ? target
                        : target + "&max_uploaded_position=" + position + formatMaxCursor(getStatus(store)),
                null,
                isFinal);
    }

    private static String formatMaxCursor(SalvageStatus status) {
        return "&max_cursor="
                + status.sessions().stream()
                        .mapToLong(SalvageStatus.ShardSession::cursor)
                        .max()
                        .orElseThrow();
    }

    SalvagedPage salvagePage(int store, String page) {
        Long position = maxUploadedPositionByStore.get(store);
        String query = position == null ? "" : "?max_uploaded_position=" + position;
        return callHubs("POST", getStorePath(store, "/salvage" + query), Map.of("page", page), SalvagedPage.class);
    }

    /**
     * Returns what each node of {@code store} holds, without the nodes that do not answer one request. It waits for a node that
     * has just returned to delete its redundant logs.
     */
    Map<NodeId, SalvageEndpoints.NodeLogs> probeNodes(int store) {
        Map<NodeId, SalvageEndpoints.NodeLogs> logsByNode = new LinkedHashMap<>();
        new SalvageClient(access, RECONCILIATION_TIMEOUT).waitUntil(() -> {
            logsByNode.putAll(probeNodesOnce(store));
            return logsByNode.values().stream()
                    .flatMap(logs -> logs.preservedLogs().stream())
                    .noneMatch(PreservedLogs.Description::isPending);
        });
        return logsByNode;
    }

    private Map<NodeId, SalvageEndpoints.NodeLogs> probeNodesOnce(int store) {
        Map<NodeId, SalvageEndpoints.NodeLogs> logsByNode = new LinkedHashMap<>();
        access.mapAll(
                        listStoreNodes(store),
                        node -> probeNode(node, "/v1/logs", SalvageEndpoints.NodeLogs.class)
                                .map(logs -> Map.entry(node, logs)))
                .forEach(answer -> answer.ifPresent(entry -> logsByNode.put(entry.getKey(), entry.getValue())));
        return logsByNode;
    }

    /** Returns nothing if none of {@code nodes} has a quorum, even after the time for an election. */
    Optional<LogSummary> probeSummary(Collection<NodeId> nodes, SalvageStatus status) {
        List<LogSummary> summaries = new ArrayList<>();
        new SalvageClient(access, ELECTION_TIMEOUT)
                .waitUntil(() -> nodes.stream()
                        .flatMap(node -> probeNode(node, getSummaryPath(status), LogSummary.class).stream())
                        .anyMatch(summaries::add));
        return summaries.stream().findFirst();
    }

    LogSummary getSummary(int store, SalvageStatus status) {
        return callNodes(listStoreNodes(store), "GET", getSummaryPath(status), null, LogSummary.class);
    }

    /** Returns the position that every shard has merged. */
    long getMergedPosition(int store) {
        return callHubs("GET", getStorePath(store, ""), null, JsonNode.class)
                .required("merged_position")
                .asLong();
    }

    void clearAllowanceMirrors() {
        access.mapAll(
                listHubNodes(),
                node -> callNodes(List.of(node), "DELETE", "/v1/allowance-mirrors", null, JsonNode.class));
    }

    boolean isConnected(int store) {
        JsonNode status = callNodes(listStoreNodes(store), "GET", "/v1/status", null, JsonNode.class);
        return status.required("mode").asString().equals(Mode.CONNECTED.getApiName());
    }

    <T> T callNodes(List<NodeId> nodes, String method, String target, @Nullable Object body, Class<T> type) {
        return parseBody(sendUntilAnswered(nodes, method, target, body), type);
    }

    /** Returns whether {@code condition} became true before the timeout. */
    boolean waitUntil(BooleanSupplier condition) {
        long deadlineMs = access.getMonotonicTimeMs() + timeout.toMillis();
        while (!condition.getAsBoolean()) {
            if (access.getMonotonicTimeMs() > deadlineMs) {
                return false;
            }
            access.sleep(RETRY_INTERVAL);
        }
        return true;
    }

    static List<NodeId> listStoreNodes(int store) {
        return NodeId.ofStore(store, 1).getGroupMembers();
    }

    private List<NodeId> listHubNodes() {
        return IntStream.rangeClosed(1, access.getShardCount())
                .boxed()
                .flatMap(shard -> NodeId.ofHub(1, shard).getGroupMembers().stream())
                .toList();
    }

    private <T> T callHubs(String method, String target, @Nullable Object body, Class<T> type) {
        return callNodes(listHubNodes(), method, target, body, type);
    }

    private <T> Optional<T> probeNode(NodeId node, String target, Class<T> type) {
        return Optional.of(sendOnce(node, "GET", target, null, PROBE_TIMEOUT))
                .filter(response -> response.status() == 200)
                .map(response -> parseBody(response, type));
    }

    private NodeAccess.Response sendUntilAnswered(
            List<NodeId> nodes, String method, String target, @Nullable Object body) {
        return sendUntilAnswered(nodes, method, () -> target, body, _ -> false);
    }

    /** A 409 is repeated too, unless {@code isFinal}: a session has not expired yet, or has changed during the step. */
    private NodeAccess.Response sendUntilAnswered(
            List<NodeId> nodes,
            String method,
            Supplier<String> targetSupplier,
            @Nullable Object body,
            Predicate<NodeAccess.Response> isFinal) {
        List<NodeId> rotation = new ArrayList<>(nodes);
        Set<NodeId> failedNodes = Set.copyOf(failedHubNodes);
        rotation.sort(Comparator.comparing(failedNodes::contains));
        String[] target = new String[1];
        NodeAccess.Response[] response = new NodeAccess.Response[1];
        NodeId firstNode = nodes.getFirst();
        Duration storeTimeout = firstNode.role() == NodeId.Role.STORE ? timeoutByStore.get(firstNode.group()) : null;
        long startTimeMs = access.getMonotonicTimeMs();
        boolean isAnswered = waitUntil(() -> {
            if (storeTimeout != null && access.getMonotonicTimeMs() - startTimeMs > storeTimeout.toMillis()) {
                throw new StoreTimeoutException(nodes);
            }
            NodeId node = rotation.getFirst();
            target[0] = targetSupplier.get();
            response[0] = sendOnce(
                    node,
                    method,
                    target[0],
                    body,
                    storeTimeout == null ? REQUEST_TIMEOUT : storeTimeout.dividedBy(nodes.size()));
            if (node.role() == NodeId.Role.HUB && HttpResponse.isRetryable(response[0].status())) {
                failedHubNodes.add(node);
            } else {
                failedHubNodes.remove(node);
            }
            Collections.rotate(rotation, -1);
            return isFinal.test(response[0])
                    || (!HttpResponse.isRetryable(response[0].status()) && response[0].status() != 409);
        });
        if (!isAnswered) {
            throw new CommandException(method + " " + target[0] + " did not succeed within " + timeout.toSeconds()
                    + " s: " + describeProblem(response[0]) + " Start the stopped nodes, and repeat the command.");
        }
        return response[0];
    }

    private NodeAccess.Response sendOnce(
            NodeId node, String method, String target, @Nullable Object body, Duration requestTimeout) {
        try {
            return access.sendRequest(node, method, target, body, requestTimeout);
        } catch (IOException e) {
            return new NodeAccess.Response(
                    503, Json.MAPPER.valueToTree(Map.of("detail", node + " does not answer: " + e)));
        }
    }

    private static <T> T parseBody(NodeAccess.Response response, Class<T> type) {
        if (response.status() / 100 != 2) {
            throw new CommandException(describeProblem(response));
        }
        return Json.MAPPER.treeToValue(response.body(), type);
    }

    private static String describeProblem(NodeAccess.Response response) {
        return response.body().path("detail").asString("") + " (status " + response.status() + ").";
    }

    private static String getStorePath(int store, String suffix) {
        return "/v1/stores/" + store + suffix;
    }

    private static String getSummaryPath(SalvageStatus status) {
        return "/v1/log-summary?" + formatStampPositions(status.stampPositions());
    }

    static String formatStampPositions(List<Long> positions) {
        return "stamp_positions=" + positions.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
}
