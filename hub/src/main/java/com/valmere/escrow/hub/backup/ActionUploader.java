package com.valmere.escrow.hub.backup;

import com.valmere.escrow.hub.backup.ActionObjects.Range;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.ActionUpload;
import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.hub.wire.BackupRequest;
import com.valmere.escrow.hub.wire.BackupResponse;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.actions.ActionBackup;
import com.valmere.escrow.runtime.actions.SegmentFiles;
import com.valmere.escrow.runtime.http.Problem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads a hub node's own log of administrative actions. Unlike the shard's log, it needs no leader, because every copy of a log has
 * the same bytes. So a node whose upload fails or hangs asks its peers to upload their copies. Confined to the ledger's event loop.
 * See journal/staff-access.md.
 */
final class ActionUploader implements ActionBackup {
    private static final Logger LOGGER = LoggerFactory.getLogger(ActionUploader.class);
    private static final long POLL_INTERVAL_MS = 250;

    /** How often the objects are listed again, which reveals a lost one. */
    private static final long LIST_INTERVAL_MS = 60_000;

    /** A node asks its peers once a request to the repository has taken this long. */
    private static final long PEER_DELAY_MS = 500;

    private static final class Waiter {
        final long generation;
        final int sizeBytes;
        final long deadlineMs;
        final CompletableFuture<Void> result = new CompletableFuture<>();
        boolean hasAskedPeers;

        Waiter(long generation, int sizeBytes, long deadlineMs) {
            this.generation = generation;
            this.sizeBytes = sizeBytes;
            this.deadlineMs = deadlineMs;
        }
    }

    /** The uploads of one log to one repository. A step that hangs there does not delay the uploads to the next. */
    private static final class Target {
        final BackupConfiguration configuration;
        Map<Long, Integer> uploadedSizes = Map.of();
        boolean isRunning;
        boolean isDeleting;
        long stepTimeMs;
        long listTimeMs;

        /** The files' sizes before the last step that found nothing to do. */
        @Nullable
        Map<Long, Integer> mirroredSizes;

        @Nullable
        ActionMirror mirror;

        @Nullable
        String error;

        Target(BackupConfiguration configuration) {
            this.configuration = configuration;
        }
    }

    /** This node's copy of the log of {@code origin}. */
    private static final class ActionLog {
        final NodeId origin;
        final SegmentFiles files;
        final List<Waiter> waiters = new ArrayList<>();
        Target target = new Target(BackupConfiguration.getDefaultInstance());

        ActionLog(NodeId origin, SegmentFiles files) {
            this.origin = origin;
            this.files = files;
        }
    }

    private record StepResult(
            ActionMirror mirror, Map<Long, Integer> uploadedSizes, boolean hasMore, List<Range> obsoleteRanges) {}

    private final NodeContext context;
    private final BackupSettings settings;
    private final Ledger ledger;
    private final BackupService backup;
    private final Rpc<BackupRequest, BackupResponse> rpc;
    private final UploadLatency latency;
    private final Function<String, Problem> problemFactory;
    private final Map<Integer, ActionLog> logByReplica = new TreeMap<>();

    ActionUploader(
            NodeContext context,
            BackupSettings settings,
            Ledger ledger,
            BackupService backup,
            Rpc<BackupRequest, BackupResponse> rpc,
            UploadLatency latency,
            Function<String, Problem> problemFactory) {
        this.latency = latency;
        this.context = context;
        this.settings = settings;
        this.ledger = ledger;
        this.backup = backup;
        this.rpc = rpc;
        this.problemFactory = problemFactory;
    }

    @Override
    public void start(IntFunction<SegmentFiles> filesOfReplica) {
        for (NodeId member : context.id().getGroupMembers()) {
            logByReplica.put(member.replica(), new ActionLog(member, filesOfReplica.apply(member.replica())));
        }
        context.loop()
                .scheduleRepeatedly(
                        POLL_INTERVAL_MS, () -> logByReplica.values().forEach(this::continueUpload));
    }

    @Override
    public CompletableFuture<Void> awaitUpload(long generation, int sizeBytes) {
        return addWaiter(Objects.requireNonNull(logByReplica.get(context.id().replica())), generation, sizeBytes);
    }

    CompletableFuture<Void> uploadForPeer(NodeId peer, ActionUpload upload) {
        ActionLog log = logByReplica.get(peer.replica());
        if (log == null
                || !log.origin.equals(peer)
                || !backup.isEnabled()
                || upload.getRepositoryId() != getRepositoryId()) {
            return CompletableFuture.failedFuture(
                    new BackupUnavailableException(context.id() + " cannot upload the actions of " + peer));
        }
        return addWaiter(log, upload.getGeneration(), upload.getSizeBytes());
    }

    private CompletableFuture<Void> addWaiter(ActionLog log, long generation, int sizeBytes) {
        Waiter waiter =
                new Waiter(generation, sizeBytes, context.loop().getMonotonicTimeMs() + latency.getWaitTimeoutMs());
        log.waiters.add(waiter);
        continueUpload(log);
        return waiter.result;
    }

    private void continueUpload(ActionLog log) {
        BackupConfiguration configuration = ledger.getBackupConfiguration();
        if (!configuration.equals(log.target.configuration)) {
            log.target = new Target(configuration);
        }
        boolean isOwnLog = log.origin.equals(context.id());
        // Without a repository id, the leader has yet to create the repository.
        if (backup.isEnabled()
                && getRepositoryId() != 0
                && backup.findRefusal() == null
                && (isOwnLog || !log.waiters.isEmpty())) {
            startStepIfDue(log, log.target);
            if (isOwnLog && isFailing(log.target)) {
                List.copyOf(log.waiters).forEach(this::askPeers);
            }
        }
        releaseWaiters(log);
    }

    private boolean isFailing(Target target) {
        return target.error != null
                || (target.isRunning
                        && context.loop().getMonotonicTimeMs() - target.stepTimeMs
                                >= PEER_DELAY_MS + latency.getExtensionMs());
    }

    private void askPeers(Waiter waiter) {
        if (waiter.hasAskedPeers) {
            return;
        }
        waiter.hasAskedPeers = true;
        BackupRequest request = BackupRequest.newBuilder()
                .setUploadActions(ActionUpload.newBuilder()
                        .setRepositoryId(getRepositoryId())
                        .setGeneration(waiter.generation)
                        .setSizeBytes(waiter.sizeBytes))
                .build();
        for (NodeId member : context.id().getGroupMembers()) {
            if (!member.equals(context.id())) {
                rpc.call(member, request, latency.getWaitTimeoutMs()).thenRun(() -> waiter.result.complete(null));
            }
        }
    }

    private long getRepositoryId() {
        return ledger.getBackupConfiguration().getRepositoryId();
    }

    private void startStepIfDue(ActionLog log, Target current) {
        Map<Long, Integer> sizes = log.files.getSizes();
        long nowMs = context.loop().getMonotonicTimeMs();
        boolean isListDue = current.mirror == null || nowMs - current.listTimeMs >= LIST_INTERVAL_MS;
        if (current.isRunning || sizes.isEmpty() || (!isListDue && sizes.equals(current.mirroredSizes))) {
            return;
        }
        ActionMirror mirror = isListDue ? null : current.mirror;
        current.listTimeMs = isListDue ? nowMs : current.listTimeMs;
        boolean mayDelete = !current.isDeleting;
        current.stepTimeMs = nowMs;
        current.isRunning = true;
        CompletableFuture<StepResult> step = settings.connector()
                .runTask(
                        context.loop(),
                        () -> runStep(mirror == null ? openMirror(current.configuration, log) : mirror, mayDelete));
        // A step that finds nothing to do makes no request.
        (sizes.equals(current.uploadedSizes) ? step : latency.measureUpload(step)).whenComplete((result, failure) -> {
            current.isRunning = false;
            if (failure != null) {
                if (current.error == null) {
                    LOGGER.warn(
                            "{} cannot back up the actions of {}: {}",
                            context.id(),
                            log.origin,
                            Futures.describeFailure(failure));
                }
                current.mirror = null;
                current.error = Futures.describeFailure(failure);
                return;
            }
            current.mirror = result.mirror();
            current.error = null;
            current.uploadedSizes = result.uploadedSizes();
            current.mirroredSizes = result.hasMore() ? null : sizes;
            deleteObsoleteRanges(current, result);
            continueUpload(log);
        });
    }

    private ActionMirror openMirror(BackupConfiguration configuration, ActionLog log) throws IOException {
        return new ActionMirror(
                new ActionObjects(settings.openRepository(configuration, context.shardCount(), 0), log.origin),
                log.files);
    }

    private static StepResult runStep(ActionMirror mirror, boolean mayDelete) throws IOException {
        boolean hasMore = mirror.uploadRange();
        return new StepResult(
                mirror, mirror.getUploadedSizes(), hasMore, mayDelete ? mirror.removeObsoleteRanges() : List.of());
    }

    /** After a failure, the next listing finds the remaining objects. */
    private void deleteObsoleteRanges(Target current, StepResult step) {
        if (!step.obsoleteRanges().isEmpty()) {
            current.isDeleting = true;
            settings.connector()
                    .runTask(context.loop(), () -> {
                        step.mirror().deleteRanges(step.obsoleteRanges());
                        return step;
                    })
                    .whenComplete((_, _) -> current.isDeleting = false);
        }
    }

    private void releaseWaiters(ActionLog log) {
        long nowMs = context.loop().getMonotonicTimeMs();
        List<Waiter> released = log.waiters.stream()
                .filter(waiter -> waiter.result.isDone() || isSatisfied(log, waiter) || nowMs >= waiter.deadlineMs)
                .toList();
        log.waiters.removeAll(released);
        for (Waiter waiter : released) {
            if (isSatisfied(log, waiter)) {
                waiter.result.complete(null);
            } else {
                waiter.result.completeExceptionally(problemFactory.apply(describeTimeout(log.target)));
            }
        }
    }

    private boolean isSatisfied(ActionLog log, Waiter waiter) {
        return !backup.isEnabled() || log.target.uploadedSizes.getOrDefault(waiter.generation, 0) >= waiter.sizeBytes;
    }

    private String describeTimeout(Target target) {
        String cause = backup.findRefusal() == null ? target.error : backup.findRefusal();
        return context.id() + " has not backed up its record of this action in time"
                + (cause == null ? "" : ": " + cause);
    }
}
