package com.valmere.escrow.hub.backup;

import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.hub.wire.BackupRequest;
import com.valmere.escrow.hub.wire.BackupResponse;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.HistoryPositions;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.Metrics;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.actions.ActionBackup;
import com.valmere.escrow.runtime.http.Problem;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A hub node's backup: it runs a {@link LogUploader} while the node leads an enabled shard, and holds outputs until their index
 * is uploaded. Confined to the ledger's event loop.
 */
public final class BackupService implements BackupGate, BackupControl {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupService.class);

    private static final long UPLOAD_INTERVAL_MS = 1_000;
    private static final long STALL_LAG_MS = 5_000;
    private static final long LEADER_RETRY_DELAY_MS = 100;

    private final NodeContext context;
    private final BackupSettings settings;
    private final Ledger ledger;
    private final Replica<?> replica;
    private final Function<LedgerCommand, CompletableFuture<CommandResult>> submitter;
    private final Rpc<BackupRequest, BackupResponse> rpc;
    private final RepositoryChecker checker;
    private final RepositoryProber prober;
    private final ActionUploader actionUploader;
    private final BackupRecorder recorder;
    private final UploadLatency latency;
    private final OutputWaiters waiters;
    private final TrustMarker trustMarker;
    private final LogTerminator terminator;
    private final LostReportsRepairer repairer;
    private final SuccessorFinder successorFinder;
    private Supplier<HistoryPositions> historyPositions = HistoryPositions::getDefaultInstance;
    private @Nullable LogUploader uploader;

    /** The highest index that a leader, also this node, has found in the repository. */
    private long backedUpIndex;

    private boolean hasPassedFence;
    private boolean isLeaderCallRunning;
    private volatile boolean isSuperseded;

    /**
     * Must precede every other service's leadership listener, because its commands come first in a term.
     *
     * @param submitter appends to this node's own log
     * @param problemFactory creates the answer to a write whose administrative action was not uploaded, from the reason
     */
    public BackupService(
            NodeContext context,
            BackupSettings settings,
            Ledger ledger,
            Replica<?> replica,
            Function<LedgerCommand, CompletableFuture<CommandResult>> submitter,
            Function<String, Problem> problemFactory) {
        this.context = context;
        this.settings = settings;
        this.ledger = ledger;
        this.replica = replica;
        this.submitter = submitter;
        this.rpc = new Rpc<>(context, Channel.BACKUP, BackupRequest.parser(), BackupResponse.parser());
        this.latency = new UploadLatency(context.loop());
        ShardLineage lineage = new ShardLineage(replica.getCommittedLog(), ledger);
        this.checker = new RepositoryChecker(context, settings, replica, lineage, rpc);
        this.prober = new RepositoryProber(context, settings, ledger, rpc);
        this.actionUploader = new ActionUploader(context, settings, ledger, this, rpc, latency, problemFactory);
        this.recorder = new BackupRecorder(
                context.id(),
                ledger,
                submitter,
                () -> lineage.createStall(getBackedUpIndex()),
                this::handleStateChange);
        this.waiters = new OutputWaiters(context, this::describeTimeout);
        this.trustMarker = new TrustMarker(context, ledger, replica);
        this.terminator = new LogTerminator(context, settings, ledger, replica.getCommittedLog());
        this.repairer = new LostReportsRepairer(context, ledger, submitter);
        this.successorFinder = new SuccessorFinder(context, settings, ledger, submitter);
        this.isSuperseded = ledger.isSuperseded();
        rpc.serve(this::handleRequest);
        replica.addLeadershipListener(this::handleLeadershipChange);
        context.loop().scheduleRepeatedly(UPLOAD_INTERVAL_MS, this::handleTimer);
        registerGauges(context.metrics());
    }

    /** Returns how much longer than {@link #WAIT_TIMEOUT_MS} an output may wait, by this node's last upload. */
    public long getWaitExtensionMs() {
        return latency.getExtensionMs();
    }

    public ActionBackup getActionBackup() {
        return actionUploader;
    }

    /** Call it before the event loop runs another task. */
    public void setHistoryPositions(Supplier<HistoryPositions> positions) {
        historyPositions = positions;
    }

    /** @param leaderSubmitter submits a command at the leader of this node's shard */
    public void resolveTrustMarker(Function<LedgerCommand, CompletableFuture<CommandResult>> leaderSubmitter) {
        trustMarker.resolve(this, leaderSubmitter);
    }

    /** Call it after this node's commands have been applied. */
    public void handleStateChange() {
        if (ledger.isSuperseded() && !isSuperseded) {
            LOGGER.error(
                    "{} serves nothing: its disks are an old copy, or a restore has replaced them. Run 'escrow backup restore'"
                            + " with the chain's latest repository, and 'escrow host restore'.",
                    context.id());
        }
        isSuperseded = ledger.isSuperseded();
        updateUploader();
        terminator.checkConfiguration();
        if (uploader != null) {
            hasPassedFence |= uploader.findRepository() != null;
            backedUpIndex = Math.max(backedUpIndex, uploader.getBackedUpIndex());
            recorder.recordState(uploader, isStalled(), false);
            if (ledger.needsBackupConfirmation()) {
                uploader.requestUpload(ledger.getAppliedIndex());
            }
        }
        updateWaiters();
    }

    /** Thread-safe. */
    public boolean isSuperseded() {
        return isSuperseded;
    }

    @Override
    public boolean isEnabled() {
        return getMode() == BackupConfiguration.Mode.MODE_ENABLED || isDefaultRepositoryDue();
    }

    @Override
    public long getBackedUpIndex() {
        return Math.max(backedUpIndex, ledger.getBackedUpIndex());
    }

    @Override
    public CompletableFuture<Void> awaitBackedUp(long index) {
        String refusal = findRefusal();
        if (refusal != null) {
            return CompletableFuture.failedFuture(new BackupUnavailableException(refusal));
        }
        if (!isEnabled() || index <= getBackedUpIndex()) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> result = waiters.addWaiter(index, latency.getWaitTimeoutMs());
        if (uploader != null) {
            uploader.requestUpload(index);
        }
        callLeader();
        return result;
    }

    @Override
    public CompletableFuture<Void> awaitFence() {
        if (uploader == null) {
            return CompletableFuture.completedFuture(null);
        }
        return hasPassedFence || uploader.awaitFence().isDone()
                ? successorFinder.awaitFirstSearch()
                : uploader.awaitFence();
    }

    @Override
    public long getLagMs() {
        return uploader == null ? 0 : uploader.getLagMs();
    }

    @Override
    public boolean isStalled() {
        return getLagMs() >= STALL_LAG_MS + latency.getExtensionMs();
    }

    @Override
    public @Nullable String getError() {
        if (uploader == null) {
            return findRefusal();
        }
        return uploader.getError() == null && usesDefaultRepository()
                ? checker.getDefaultRepositoryError()
                : uploader.getError();
    }

    @Override
    public <T> CompletableFuture<T> callRepository(RepositoryTask<T> task) {
        VerifiedRepository repository = uploader == null ? null : uploader.findRepository();
        return repository == null
                ? CompletableFuture.failedFuture(new BackupUnavailableException(
                        Objects.requireNonNullElse(getError(), context.id() + " has not opened the repository")))
                : settings.connector().runTask(context.loop(), () -> task.run(repository.repository()));
    }

    @Override
    public CompletableFuture<Boolean> canUpload(NodeId member) {
        return isEnabled() ? prober.probeNode(member) : CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<BackupConfiguration> checkRepository(BackupLocation location) {
        String ownChainId =
                settings.chainId() == null ? ledger.getBackupConfiguration().getChainId() : settings.chainId();
        String chainId = Objects.requireNonNullElse(location.chainId(), ownChainId);
        if (chainId.isEmpty() || !(ownChainId.isEmpty() || ownChainId.equals(chainId))) {
            return CompletableFuture.failedFuture(Problem.ofInvalidField(
                    "chain_id", "must be this chain's id, which 'escrow backup enable' supplies"));
        }
        return checker.checkAllNodes(location.withChainId(chainId));
    }

    @Override
    public @Nullable String getUrl() {
        BackupLocation location = settings.findLocation(ledger.getBackupConfiguration());
        return location == null || !isEnabled() ? null : location.url();
    }

    private BackupConfiguration.Mode getMode() {
        return ledger.getBackupConfiguration().getMode();
    }

    private boolean usesDefaultRepository() {
        return ledger.getBackupConfiguration().getUrl().isEmpty();
    }

    private boolean isDefaultRepositoryDue() {
        return getMode() == BackupConfiguration.Mode.MODE_UNCONFIGURED && settings.defaultLocation() != null;
    }

    private void handleLeadershipChange() {
        if (uploader != null && latency.getExtensionMs() > 0) {
            // The outbox must record its unsent attempts before the next leader's grace period ends.
            waiters.failAll(context.id() + " has lost the leadership");
        }
        stopUploader();
        LedgerCommand incarnationCommand = trustMarker.findDueCommand();
        if (replica.isLeader() && incarnationCommand != null) {
            // The marker repeats the command if this one fails.
            var _ = submitter.apply(incarnationCommand);
        }
        handleStateChange();
    }

    private void handleTimer() {
        handleStateChange();
        if (uploader != null) {
            recorder.recordState(uploader, isStalled(), true);
            VerifiedRepository repository = uploader.findRepository();
            if (repository != null && usesDefaultRepository()) {
                checker.checkDefaultRepository(repository);
            }
            uploader.handleTimer();
            repairer.repairIfDue(uploader);
            successorFinder.searchLocations(uploader);
        }
    }

    private void updateUploader() {
        if (replica.isLeader() && isDefaultRepositoryDue()) {
            recorder.enableDefaultRepository();
        }
        boolean shouldRun =
                replica.isLeader() && getMode() == BackupConfiguration.Mode.MODE_ENABLED && !ledger.isSuperseded();
        if (uploader != null && !(shouldRun && uploader.getConfiguration().equals(ledger.getBackupConfiguration()))) {
            stopUploader();
        }
        if (uploader == null && shouldRun) {
            uploader = new LogUploader(
                    context, settings, ledger, replica, () -> historyPositions.get(), latency, recorder);
            successorFinder.searchLocations(uploader);
            uploader.requestUpload(replica.getCommittedLog().getCommitIndex());
        }
    }

    private void stopUploader() {
        if (uploader != null) {
            LogUploader stopped = uploader;
            uploader = null;
            stopped.stop();
        }
    }

    private void updateWaiters() {
        if (waiters.getMinIndex() == 0) {
            return;
        }
        String refusal = findRefusal();
        if (refusal != null) {
            waiters.failAll(refusal);
        }
        waiters.releaseThrough(isEnabled() ? getBackedUpIndex() : Long.MAX_VALUE);
        if (uploader != null && waiters.getMinIndex() > 0) {
            uploader.requestUpload(waiters.getMinIndex());
        }
        callLeader();
    }

    private void callLeader() {
        NodeId leader = replica.getLeader();
        if (isLeaderCallRunning || waiters.getMinIndex() == 0 || leader == null || leader.equals(context.id())) {
            return;
        }
        isLeaderCallRunning = true;
        BackupRequest request =
                BackupRequest.newBuilder().setAwaitIndex(waiters.getMinIndex()).build();
        Runnable endCall = () -> {
            isLeaderCallRunning = false;
            updateWaiters();
        };
        Futures.runAfter(
                context.loop(),
                rpc.call(leader, request, WAIT_TIMEOUT_MS / 3),
                response -> {
                    backedUpIndex = Math.max(backedUpIndex, response.getBackedUpIndex());
                    endCall.run();
                },
                () -> context.loop().schedule(LEADER_RETRY_DELAY_MS, endCall));
    }

    private CompletableFuture<BackupResponse> handleRequest(NodeId sender, BackupRequest request) {
        if (request.hasProbeRepositoryId()) {
            return prober.probeOwnNode(request.getProbeRepositoryId())
                    .thenApply(_ -> BackupResponse.getDefaultInstance());
        }
        if (request.hasUploadActions()) {
            return actionUploader
                    .uploadForPeer(sender, request.getUploadActions())
                    .thenApply(_ -> BackupResponse.getDefaultInstance());
        }
        if (request.hasCheckRepository()) {
            return checker.checkOwnNode(request.getCheckRepository());
        }
        if (uploader == null) {
            return CompletableFuture.failedFuture(new UnavailableException(context.id() + " does not upload"));
        }
        return awaitBackedUp(request.getAwaitIndex())
                .thenApply(_ -> BackupResponse.newBuilder()
                        .setBackedUpIndex(getBackedUpIndex())
                        .build());
    }

    /** Returns why no output may leave now, whatever its index. */
    @Nullable
    String findRefusal() {
        if (ledger.isSuperseded()) {
            return "shard " + context.id().group() + " is superseded: its backup has entries that the hubs lack."
                    + " Restore the hubs from it";
        }
        return trustMarker.findDueCommand() == null
                ? null
                : "shard " + context.id().group() + " has yet to record that its disks are a copy";
    }

    private String describeTimeout(long timeoutMs) {
        String error = getError();
        return "shard " + context.id().group() + " was not backed up within " + timeoutMs + " ms"
                + (error == null ? "" : ": " + error);
    }

    private void registerGauges(Metrics metrics) {
        metrics.registerGauge("escrow_backup_enabled", "1 if the shard has a repository.", () -> isEnabled() ? 1 : 0);
        metrics.registerGauge(
                "escrow_backup_superseded", "1 if the shard lacks entries of its backup.", () -> isSuperseded ? 1 : 0);
        metrics.registerGauge(
                "escrow_backup_lag_seconds",
                "How long the leader's oldest entry has waited.",
                () -> getLagMs() / 1_000.0);
        metrics.registerGauge("escrow_backup_index", "The last entry in the repository.", this::getBackedUpIndex);
        metrics.registerGauge(
                "escrow_backup_snapshot_age_seconds",
                "The time since the leader's last upload of a snapshot.",
                () -> uploader == null ? 0 : uploader.getSnapshotAgeMs() / 1_000.0);
    }
}
