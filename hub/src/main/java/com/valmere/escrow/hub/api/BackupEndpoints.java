package com.valmere.escrow.hub.api;

import static java.util.Objects.requireNonNull;

import com.valmere.escrow.hub.backup.BackupControl;
import com.valmere.escrow.hub.backup.BackupLocation;
import com.valmere.escrow.hub.http.ObjectReader;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.routing.LedgerRouter;
import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.hub.wire.BackupProgress;
import com.valmere.escrow.hub.wire.BackupView;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.json.Field;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Shows, enables and disables the continuous backup, and ends the repair after a lossy restore. */
record BackupEndpoints(EventLoop loop, Shards shards, LedgerRouter router, BackupControl control) {
    private static final int MAX_LOCATION_LENGTH = 4_096;
    private static final long STALE_PROGRESS_TIMEOUT_MS = 1_500;
    private static final BackupProgress UNKNOWN_PROGRESS = BackupProgress.newBuilder()
            .setError("the shard's leader does not answer")
            .build();

    record ShardStatus(
            int shard,
            boolean isEnabled,
            boolean hasFirstUpload,
            @Nullable String url,
            long incarnation,
            long ledgerIndex,
            long backedUpIndex,
            long lagMs,
            long historyLagMs,
            @Nullable String error,
            boolean isSuperseded,
            boolean awaitsFinishRestore,
            List<Integer> storesAwaitingReset) {
        static ShardStatus of(int shard, QueryResult result, BackupProgress progress) {
            BackupView view = result.getBackup();
            long repositoryId = view.getConfiguration().getRepositoryId();
            return new ShardStatus(
                    shard,
                    // A new chain's leader uses the repository of its node.json before the ledger has recorded that.
                    view.getConfiguration().getMode() == BackupConfiguration.Mode.MODE_ENABLED
                            || !progress.getUrl().isEmpty(),
                    repositoryId != 0 && repositoryId == progress.getFilledRepositoryId(),
                    progress.getUrl().isEmpty() ? null : progress.getUrl(),
                    view.getIncarnation(),
                    result.getLedgerIndex(),
                    Math.max(view.getBackedUpIndex(), progress.getBackedUpIndex()),
                    progress.getLagMs(),
                    progress.getHistoryLagMs(),
                    progress.getError().isEmpty() ? null : progress.getError(),
                    view.getIsSuperseded(),
                    view.getAwaitsFinishRestore(),
                    view.getStoresAwaitingResetList());
        }
    }

    record Status(boolean isEnabled, @Nullable String url, List<ShardStatus> shards) {
        static Status of(List<ShardStatus> shards) {
            return new Status(
                    shards.stream().allMatch(ShardStatus::isEnabled),
                    shards.stream()
                            .map(ShardStatus::url)
                            .filter(Objects::nonNull)
                            .findFirst()
                            .orElse(null),
                    shards);
        }
    }

    void registerRoutes(Routes routes) {
        routes.add("GET", "/v1/backup", Routes.Access.READ, QueryParameters.READ, this::readStatus);
        routes.add(
                "PUT",
                "/v1/backup",
                Routes.Access.ADMIN,
                request -> control.checkRepository(parseLocation(request))
                        .thenCompose(configuration -> submitConfiguration(configuration, request)));
        routes.add("DELETE", "/v1/backup", Routes.Access.ADMIN, request -> {
            QueryParameters.checkEmptyBody(request);
            return submitConfiguration(
                    BackupConfiguration.newBuilder()
                            .setMode(BackupConfiguration.Mode.MODE_DISABLED)
                            .build(),
                    request);
        });
        routes.add("POST", "/v1/backup/finish-restore", Routes.Access.ADMIN, request -> {
            QueryParameters.checkEmptyBody(request);
            return shards.submitAll(LedgerCommand.newBuilder().setFinishRestore(Tick.getDefaultInstance()))
                    .thenCompose(_ -> readStatus(request));
        });
    }

    private static BackupLocation parseLocation(HttpRequest request) {
        AtomicReference<String> url = new AtomicReference<>("");
        AtomicReference<@Nullable String> credentialFile = new AtomicReference<>();
        AtomicReference<@Nullable String> chainId = new AtomicReference<>();
        new ObjectReader()
                .requireField(Field.URL, json -> url.set(json.readText(1, MAX_LOCATION_LENGTH)))
                .allowField(Field.CREDENTIAL_FILE, json -> credentialFile.set(json.readText(1, MAX_LOCATION_LENGTH)))
                .allowField(Field.CHAIN_ID, json -> chainId.set(json.readText(1, Limits.MAX_TEXT_LENGTH)))
                .readBody(request.getBody());
        try {
            return new BackupLocation(requireNonNull(url.get()), credentialFile.get(), chainId.get());
        } catch (IllegalArgumentException e) {
            throw Problem.ofInvalidField("url", "is invalid: " + e.getMessage());
        }
    }

    private CompletableFuture<HttpResponse> submitConfiguration(
            BackupConfiguration configuration, HttpRequest request) {
        return shards.callAll(shard -> shards.submitIfAwaited(
                        shard, LedgerCommand.newBuilder().setConfigureBackup(configuration), request))
                .thenCompose(_ -> readStatus(request));
    }

    private CompletableFuture<HttpResponse> readStatus(HttpRequest request) {
        return shards.callAll(shard -> shards.query(
                                shard, LedgerQuery.newBuilder().setGetBackup(Tick.getDefaultInstance()), request)
                        .thenCombine(
                                readProgress(shard, QueryParameters.allowsStale(request)),
                                (result, progress) -> ShardStatus.of(shard, result, progress)))
                .thenApply(statuses -> HttpResponse.ofJson(200, Status.of(statuses)));
    }

    private CompletableFuture<BackupProgress> readProgress(int shard, boolean allowsStale) {
        CompletableFuture<BackupProgress> progress = router.getBackupProgress(shard);
        return allowsStale
                ? Futures.awaitOrElse(
                        loop,
                        progress.exceptionally(_ -> UNKNOWN_PROGRESS),
                        STALE_PROGRESS_TIMEOUT_MS,
                        UNKNOWN_PROGRESS)
                : progress;
    }
}
