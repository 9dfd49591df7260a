package com.valmere.escrow.hub.backup;

import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.actions.ActionBackup;
import com.valmere.escrow.runtime.actions.SegmentFiles;
import com.valmere.escrow.runtime.http.Problem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Uploads a hub node's own log of administrative actions. Unlike the shard's log, it needs no leader, because each node is the only
 * writer of its objects. Confined to the ledger's event loop. See journal/staff-access.md.
 */
public final class ActionUploader implements ActionBackup {
    private static final long POLL_INTERVAL_MS = 250;

    /** How often the objects are listed again, which reveals a lost one. */
    private static final long LIST_INTERVAL_MS = 60_000;

    private record Waiter(long generation, int sizeBytes, long deadlineMs, CompletableFuture<Void> result) {}

    /** The uploads to one repository. A step that hangs there does not delay the uploads to the next. */
    private static final class Target {
        final BackupConfiguration configuration;
        Map<Long, Integer> uploadedSizes = Map.of();
        boolean isRunning;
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

    private record StepResult(ActionMirror mirror, Map<Long, Integer> uploadedSizes, boolean hasMore) {}

    private final NodeContext context;
    private final BackupSettings settings;
    private final Ledger ledger;
    private final BackupService backup;
    private final Function<String, Problem> problemFactory;
    private final List<Waiter> waiters = new ArrayList<>();
    private Target target = new Target(BackupConfiguration.getDefaultInstance());
    private @Nullable SegmentFiles files;

    /** @param problemFactory creates the answer to a write whose entry was not uploaded, from the reason */
    public ActionUploader(
            NodeContext context,
            BackupSettings settings,
            Ledger ledger,
            BackupService backup,
            Function<String, Problem> problemFactory) {
        this.context = context;
        this.settings = settings;
        this.ledger = ledger;
        this.backup = backup;
        this.problemFactory = problemFactory;
    }

    @Override
    public void start(SegmentFiles ownLog) {
        files = ownLog;
        context.loop().scheduleRepeatedly(POLL_INTERVAL_MS, this::continueUpload);
    }

    @Override
    public CompletableFuture<Void> awaitUpload(long generation, int sizeBytes) {
        long deadlineMs = context.loop().getMonotonicTimeMs() + BackupGate.WAIT_TIMEOUT_MS;
        Waiter waiter = new Waiter(generation, sizeBytes, deadlineMs, new CompletableFuture<>());
        waiters.add(waiter);
        continueUpload();
        return waiter.result();
    }

    private void continueUpload() {
        BackupConfiguration configuration = ledger.getBackupConfiguration();
        if (!configuration.equals(target.configuration)) {
            target = new Target(configuration);
        }
        // Without a repository id, the leader has yet to create the repository.
        if (backup.isEnabled() && configuration.getRepositoryId() != 0 && backup.findRefusal() == null) {
            startStepIfDue(target, Objects.requireNonNull(files));
        }
        releaseWaiters();
    }

    private void startStepIfDue(Target current, SegmentFiles ownLog) {
        Map<Long, Integer> sizes = ownLog.getSizes();
        long nowMs = context.loop().getMonotonicTimeMs();
        boolean isListDue = current.mirror == null || nowMs - current.listTimeMs >= LIST_INTERVAL_MS;
        if (current.isRunning || sizes.isEmpty() || (!isListDue && sizes.equals(current.mirroredSizes))) {
            return;
        }
        ActionMirror mirror = isListDue ? null : current.mirror;
        current.listTimeMs = isListDue ? nowMs : current.listTimeMs;
        current.isRunning = true;
        settings.connector()
                .runTask(
                        context.loop(),
                        () -> runStep(mirror == null ? openMirror(current.configuration, ownLog) : mirror))
                .whenComplete((result, failure) -> {
                    current.isRunning = false;
                    if (failure != null) {
                        current.mirror = null;
                        current.error = Futures.describeFailure(failure);
                        return;
                    }
                    current.mirror = result.mirror();
                    current.error = null;
                    current.uploadedSizes = result.uploadedSizes();
                    current.mirroredSizes = result.hasMore() ? null : sizes;
                    continueUpload();
                });
    }

    private ActionMirror openMirror(BackupConfiguration configuration, SegmentFiles ownLog) throws IOException {
        return new ActionMirror(
                new ActionObjects(settings.openRepository(configuration, context.shardCount(), 0), context.id()),
                ownLog);
    }

    private static StepResult runStep(ActionMirror mirror) throws IOException {
        boolean hasMore = mirror.runStep();
        return new StepResult(mirror, mirror.getUploadedSizes(), hasMore);
    }

    private void releaseWaiters() {
        long nowMs = context.loop().getMonotonicTimeMs();
        List<Waiter> released = waiters.stream()
                .filter(waiter -> isSatisfied(waiter) || nowMs >= waiter.deadlineMs())
                .toList();
        waiters.removeAll(released);
        for (Waiter waiter : released) {
            if (isSatisfied(waiter)) {
                waiter.result().complete(null);
            } else {
                waiter.result().completeExceptionally(problemFactory.apply(describeTimeout()));
            }
        }
    }

    private boolean isSatisfied(Waiter waiter) {
        return !backup.isEnabled() || target.uploadedSizes.getOrDefault(waiter.generation(), 0) >= waiter.sizeBytes();
    }

    private String describeTimeout() {
        String cause = backup.findRefusal() == null ? target.error : backup.findRefusal();
        return context.id() + " has not backed up its record of this action within " + BackupGate.WAIT_TIMEOUT_MS
                + " ms" + (cause == null ? "" : ": " + cause);
    }
}
