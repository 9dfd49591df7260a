package com.valmere.escrow.runtime.actions;

import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.actions.ActionWriter.Append;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.runtime.router.Router;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import tools.jackson.databind.node.ObjectNode;

/**
 * Records the administrative writes among the routes that are added through it, and serves {@code GET /v1/admin-actions}.
 *
 * <p>A write runs once its entry is on this node's disk, and is acknowledged once a peer and the {@link ActionBackup} have that
 * entry too. The log is outside Raft, because the writes that repair a shard must be recorded while it commits nothing. See journal/staff-access.md.
 */
public final class AdminActions implements Routes {
    public static final String DIRECTORY = "admin-actions";

    static final long MAX_LOG_SIZE_BYTES = 256 << 20;
    private static final int SEGMENTS_PER_LOG = 64;
    private static final Set<Access> RECORDED_STORE_SCOPES = Set.of(Access.POINTS, Access.GIFT_CARDS);

    /** Relayed sales are not administrative: the feed has them. */
    private static final Set<Access> RECORDED_HUB_SCOPES =
            Set.of(Access.CATALOG, Access.STOCK, Access.POINTS, Access.GIFT_CARDS, Access.ADMIN);

    private final NodeContext context;
    private final Routes routes;
    private final ActionWriter writer;
    private final ActionBackup backup;

    /** Call it on the event loop. */
    public AdminActions(NodeContext context, Routes routes, ActionBackup backup) {
        this(context, routes, backup, MAX_LOG_SIZE_BYTES);
    }

    /** @param maxLogSizeBytes the limit for the entries of one node */
    public AdminActions(NodeContext context, Routes routes, ActionBackup backup, long maxLogSizeBytes) {
        this.backup = backup;
        this.context = context;
        this.routes = routes;
        ActionReplica replica = new ActionReplica(context, maxLogSizeBytes);
        backup.start(replica::getFiles);
        writer = new ActionWriter(context, replica, Math.toIntExact(maxLogSizeBytes / SEGMENTS_PER_LOG));
        routes.add(
                "GET",
                "/v1/admin-actions",
                Access.AUDIT,
                List.of("after", "limit"),
                new ActionReader(context, replica));
    }

    @Override
    public void add(String method, String pathTemplate, Access access, List<String> queryParameters, Handler handler) {
        Set<Access> recordedScopes =
                context.id().role() == NodeId.Role.HUB ? RECORDED_HUB_SCOPES : RECORDED_STORE_SCOPES;
        boolean isRecorded = !method.equals("GET") && recordedScopes.contains(access);
        boolean isBulk = pathTemplate.startsWith("/v1/imports/");
        routes.add(
                method,
                pathTemplate,
                access,
                queryParameters,
                isRecorded ? new RecordingHandler(method, isBulk, handler) : handler);
    }

    private final class RecordingHandler implements Handler {
        private final String method;

        /** A bulk write does not wait for the entry with its result, which would add a round trip between hubs to each batch. */
        private final boolean isBulk;

        private final Handler handler;

        RecordingHandler(String method, boolean isBulk, Handler handler) {
            this.method = method;
            this.isBulk = isBulk;
            this.handler = handler;
        }

        @Override
        public CompletableFuture<HttpResponse> handleRequest(HttpRequest request) {
            return prepareHandler(request).handleRequest(request);
        }

        @Override
        public Handler prepareHandler(HttpRequest request) {
            ObjectNode description = ActionEntries.describeRequest(method, request, isBulk);
            Handler prepared = prepareWrite(request);
            return _ -> runWrite(description, prepared, request);
        }

        private Handler prepareWrite(HttpRequest request) {
            try {
                return handler.prepareHandler(request);
            } catch (RuntimeException e) {
                return _ -> CompletableFuture.failedFuture(e);
            }
        }

        private CompletableFuture<HttpResponse> runWrite(
                ObjectNode description, Handler prepared, HttpRequest request) {
            String id = new UUID(context.random().nextLong(), context.random().nextLong()).toString();
            Append started = writer.appendEntry(createEntry(id, "started", description));
            Executor executor = Objects.requireNonNullElse(handler.getExecutor(), Runnable::run);
            CompletableFuture<Void> startUpload = awaitUpload(started);
            return started.written()
                    .thenCompose(_ -> started.written()
                            .thenComposeAsync(_ -> prepared.handleRequest(request), executor)
                            .exceptionally(
                                    failure -> Router.describeFailure(method + " " + description.get("path"), failure))
                            .thenComposeAsync(
                                    response -> finishWrite(id, description, started, startUpload, response),
                                    context.loop()));
        }

        private CompletableFuture<HttpResponse> finishWrite(
                String id,
                ObjectNode description,
                Append started,
                CompletableFuture<Void> startUpload,
                HttpResponse response) {
            ObjectNode entry = createEntry(id, "finished", description);
            ActionEntries.addResult(entry, response);
            Append finished = writer.appendEntry(entry);
            if (response.status() >= 300) {
                return finished.written().handle((_, _) -> response);
            }
            // The upload of the first entry may have timed out during a long write, or with a repository that it has
            // replaced.
            CompletableFuture<Void> upload = isBulk
                    ? startUpload.exceptionallyCompose(_ -> awaitUpload(started))
                    // The two entries may be in different segments.
                    : CompletableFuture.allOf(awaitUpload(started), awaitUpload(finished));
            return started.copied()
                    .thenCompose(isCopied -> isBulk || !isCopied ? started.copied() : finished.copied())
                    .thenCompose(isCopied -> isCopied
                            ? upload.thenApply(_ -> response)
                            : CompletableFuture.completedFuture(new Problem(
                                            503,
                                            "outcome_unknown",
                                            "no peer of " + context.id()
                                                    + " has recorded this action; send the request again")
                                    .toResponse()));
        }
    }

    private CompletableFuture<Void> awaitUpload(Append append) {
        return append.written()
                .thenCompose(
                        range -> backup.awaitUpload(range.getGeneration(), range.getOffset() + range.getSizeBytes()));
    }

    private ObjectNode createEntry(String id, String phase, ObjectNode description) {
        return Json.MAPPER
                .createObjectNode()
                .put("id", id)
                .put("phase", phase)
                .put(
                        "time",
                        Instant.ofEpochMilli(context.loop().getWallTimeMs()).toString())
                .put("node", context.id().toString())
                .setAll(description);
    }
}
