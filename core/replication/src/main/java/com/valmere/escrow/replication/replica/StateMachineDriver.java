package com.valmere.escrow.replication.replica;

import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.SnapshotReader;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.replication.gate.ForkDetector;
import com.valmere.escrow.replication.gate.PreservedDirectories;
import com.valmere.escrow.replication.io.Failures;
import com.valmere.escrow.replication.io.IoTask;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.log.StallMarker;
import com.valmere.escrow.replication.log.TruncatedEntries;
import com.valmere.escrow.replication.snapshot.SnapshotFetcher;
import com.valmere.escrow.replication.snapshot.SnapshotServer;
import com.valmere.escrow.replication.snapshot.SnapshotStore;
import com.valmere.escrow.replication.snapshot.SnapshotWriter;
import com.valmere.escrow.replication.wire.Entry;
import com.valmere.escrow.replication.wire.SnapshotManifest;
import com.valmere.escrow.replication.wire.SnapshotRequest;
import com.valmere.escrow.replication.wire.SnapshotResponse;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the state machine at the log's commit index: it restores, applies, snapshots, and fetches a peer's snapshot
 * when the log lacks the necessary entries. Confined to the event loop.
 *
 * <p>Damage to a snapshot or a state file loses no vote and no acknowledged entry. The node therefore keeps its log,
 * stays out of the group, and is a full member again once either peer has sent a snapshot that the log continues.
 */
final class StateMachineDriver<R> implements SnapshotServer.Owner {
    private static final Logger LOGGER = LoggerFactory.getLogger(StateMachineDriver.class);

    /** The replica that owns the state. */
    interface Owner {
        /** {@link #isUsable} has changed. */
        void handleStateChange() throws IOException;

        /** Returns the index after which a follower needs the entries. */
        long getRetainedIndex();

        /** Returns whether {@code peer} has the group's only disk. */
        boolean isOnlySource(NodeId peer);

        /** The snapshot of {@code peer} may lack commands that this node has committed. */
        void handleDivergence(NodeId peer, boolean isForkProven);
    }

    private final NodeContext context;
    private final RaftSettings settings;
    private final StateMachine<R> stateMachine;
    private final RaftLog log;
    private final StallMarker stallMarker;
    private final CommandQueue<R> commands;
    private final Owner owner;
    private final SnapshotStore store;
    private final SnapshotWriter writer;
    private final LogCompactor compactor;
    private final SnapshotFetcher fetcher;
    private final SnapshotServer server;
    private long appliedIndex;
    private boolean isSuspended;
    private boolean isUsable;
    private boolean isCorrupt;
    private boolean isQuarantined;
    private boolean isDownloading;
    private boolean mayHaveDownloadFiles = true;
    private int restoreCount;
    private int repairAttemptCount;

    StateMachineDriver(
            NodeContext context,
            RaftSettings settings,
            StateMachine<R> stateMachine,
            RaftLog log,
            CommandQueue<R> commands,
            Owner owner)
            throws IOException {
        this.context = context;
        this.settings = settings;
        this.stateMachine = stateMachine;
        this.log = log;
        this.stallMarker = new StallMarker(context, log);
        this.commands = commands;
        this.owner = owner;
        store = new SnapshotStore(context.disk());
        writer = new SnapshotWriter(context, store, stateMachine);
        compactor = new LogCompactor(context, settings, log);
        Rpc<SnapshotRequest, SnapshotResponse> rpc =
                new Rpc<>(context, Channel.SNAPSHOT, SnapshotRequest.parser(), SnapshotResponse.parser());
        fetcher = new SnapshotFetcher(context, rpc, store, stateMachine.getFileVerifier());
        server = new SnapshotServer(context.loop(), store, this);
        rpc.serve(server::handleRequest);
    }

    /** Returns false while the state is damaged or is being replaced. */
    boolean isUsable() {
        return isUsable;
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    long getSnapshotIndex() {
        return store.getManifest().getIndex();
    }

    /** Starts no further snapshot, install or repair, so that the files can be moved once {@link #isIdle}. */
    void suspendWrites() {
        isSuspended = true;
        isUsable = false;
    }

    boolean isIdle() {
        return writer.isIdle() && !isDownloading;
    }

    /** Ends {@link #suspendWrites} with an empty state, after the files have been moved away. */
    void resumeWrites() throws IOException {
        isSuspended = false;
        server.closeTransfers();
        restoreState();
    }

    /** Restores the snapshot, and applies the entries that the log knows to be committed. */
    void restoreState() throws IOException {
        int restore = ++restoreCount;
        isCorrupt = false;
        try {
            SnapshotManifest manifest = store.loadManifest();
            log.alignWithSnapshot(manifest);
            store.restoreState(stateMachine);
            appliedIndex = manifest.getIndex();
            compactor.restartInterval();
            applyEntries();
            store.verifyStateFiles(context.loop()).whenComplete((_, failure) -> {
                if (failure != null && restore == restoreCount) {
                    handleFailure(failure);
                }
            });
        } catch (IOException | RuntimeException e) {
            CorruptStateException corruption = CorruptStateException.findCorruption(e);
            if (corruption == null) {
                throw e;
            }
            markCorrupt(corruption);
            startRepair();
        }
        isUsable = !isCorrupt;
    }

    void applyCommittedEntries() throws IOException {
        stallMarker.updateMarker();
        try {
            applyEntries();
            if (isUsable && compactor.isSnapshotDue() && writer.isIdle() && appliedIndex > getSnapshotIndex()) {
                takeSnapshot();
            }
        } catch (RuntimeException e) {
            handleFailure(e);
        }
    }

    /** Fetches and installs a snapshot from a peer, unless a download is already running. */
    void fetchSnapshot(NodeId preferredSource, long minIndex) {
        if (isDownloading) {
            return;
        }
        isDownloading = true;
        mayHaveDownloadFiles = true;
        NodeId source = fetcher.selectPeer(preferredSource);
        fetcher.fetchSnapshot(source, owner.isOnlySource(source), minIndex, this::abandonDownload)
                .whenComplete((manifest, failure) -> {
                    if (failure == null) {
                        IoTask.runOrHalt(context.loop(), () -> finishDownload(source, manifest));
                    } else if (Failures.findCause(failure, UnavailableException.class) == null) {
                        context.loop().halt("cannot store a downloaded snapshot", failure);
                    } else {
                        LOGGER.debug("{} got no snapshot from {}: {}", context.id(), source, failure.getMessage());
                        context.loop().schedule(settings.heartbeatIntervalMs(), () -> endDownload(null));
                    }
                });
    }

    /** Call it while the node is current, and therefore needs no snapshot. */
    void abandonStaleDownload() throws IOException {
        if (mayHaveDownloadFiles && !isDownloading) {
            mayHaveDownloadFiles = false;
            abandonDownload();
        }
    }

    @Override
    public void requestSnapshot(long minIndex) {
        if (isUsable && appliedIndex >= minIndex && writer.isIdle()) {
            compactor.requestSnapshot();
            IoTask.runOrHalt(context.loop(), this::applyCommittedEntries);
        }
    }

    /** Completes once the durable snapshot has reached the applied {@code minIndex}, or the state is unusable. */
    CompletableFuture<Void> awaitSnapshot(long minIndex) {
        if (!isUsable || getSnapshotIndex() >= minIndex || appliedIndex < minIndex) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> written = new CompletableFuture<>();
        // A later task, because the caller may run between two commands of one entry.
        context.loop().execute(() -> {
            if (getSnapshotIndex() < minIndex) {
                requestSnapshot(minIndex);
            }
            writer.runAfterWrite(() -> written.complete(null));
        });
        return written.thenCompose(_ -> awaitSnapshot(minIndex));
    }

    SnapshotReader openSnapshot() throws IOException {
        return store.openReader();
    }

    @Override
    public void retainLog(NodeId peer, long index) {
        compactor.retainLog(peer, index);
    }

    @Override
    public void reportCorruption(CorruptStateException cause) {
        if (!isCorrupt) {
            markCorrupt(cause);
            int restore = restoreCount;
            IoTask.runOrHalt(context.loop(), owner::handleStateChange);
            writer.runAfterWrite(() -> {
                // A running download writes to the directory that the damaged files move to.
                if (restore == restoreCount && !isDownloading) {
                    IoTask.runOrHalt(context.loop(), this::startRepair);
                }
            });
        }
    }

    private void applyEntries() throws IOException {
        while (!isCorrupt && appliedIndex < log.getCommitIndex()) {
            long index = appliedIndex + 1;
            Entry entry = log.readEntry(index);
            for (int i = 0; i < entry.getCommandsCount() && !isCorrupt; i++) {
                commands.completeCommand(index, entry.getTerm(), i, stateMachine.apply(index, entry.getCommands(i)));
            }
            appliedIndex = index;
            compactor.countAppliedEntry(index, stateMachine.isBusy());
        }
    }

    private void takeSnapshot() {
        long index = appliedIndex;
        compactor.restartInterval();
        writer.writeSnapshot(index, log.getEntryTerm(index), log.getLineage().getRangesThrough(index))
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        IoTask.runOrHalt(context.loop(), () -> compactor.compactLog(index, owner.getRetainedIndex()));
                    } else {
                        handleFailure(failure);
                    }
                });
    }

    private void finishDownload(NodeId source, SnapshotManifest manifest) throws IOException {
        ForkDetector forkDetector = new ForkDetector(log);
        boolean isForked = forkDetector.isForked(manifest);
        if (!isSuspended && (isForked || forkDetector.isUnverifiable(manifest))) {
            owner.handleDivergence(source, isForked);
        }
        if (isSuspended) {
            // The refill reuses the downloaded blocks.
            endDownload(null);
            return;
        }
        if ((!isCorrupt && log.containsEntry(manifest.getIndex(), manifest.getTerm()))
                || manifest.getIndex() < (isCorrupt ? log.getBaseIndex() : log.getCommitIndex())) {
            store.deleteDownload();
            endDownload(null);
            return;
        }
        LOGGER.info("{} installs snapshot {} from {}", context.id(), manifest.getIndex(), source);
        isUsable = false;
        owner.handleStateChange();
        endDownload(manifest);
    }

    /** Installs {@code manifest}, or tries again if it is null and the state is damaged. */
    private void endDownload(@Nullable SnapshotManifest manifest) {
        writer.runAfterWrite(() -> IoTask.runOrHalt(context.loop(), () -> {
            isDownloading = false;
            if (manifest != null) {
                if (!log.containsEntry(manifest.getIndex(), manifest.getTerm())) {
                    TruncatedEntries.saveEntriesAfter(context, log, log.getCommitIndex());
                }
                store.commitDownload(manifest);
                restoreState();
                owner.handleStateChange();
            } else if (isCorrupt) {
                startRepair();
            }
        }));
    }

    /** If its source was rolled back, a store's incomplete download holds the only copy of its events. */
    private void abandonDownload() throws IOException {
        if (context.id().role() == NodeId.Role.STORE && store.hasIncompleteDownload()) {
            new PreservedDirectories(context.disk())
                    .preserveDownload(context.loop().getWallTimeMs());
            store.deleteDownload();
        }
    }

    private void markCorrupt(CorruptStateException cause) {
        LOGGER.error("{} replaces its damaged state with a peer's: {}", context.id(), cause.getMessage());
        isCorrupt = true;
        isUsable = false;
        isQuarantined = false;
    }

    private void startRepair() throws IOException {
        if (isSuspended) {
            return;
        }
        if (!isQuarantined) {
            isQuarantined = true;
            store.quarantineStateFiles();
            stateMachine.reset();
            appliedIndex = 0;
        }
        List<NodeId> members = context.id().getGroupMembers();
        int peerOffset = repairAttemptCount++ % (members.size() - 1);
        fetchSnapshot(members.get((context.id().replica() + peerOffset) % members.size()), log.getBaseIndex());
    }

    private void handleFailure(Throwable failure) {
        CorruptStateException corruption = CorruptStateException.findCorruption(failure);
        if (corruption == null) {
            context.loop().halt("the state machine or its snapshot failed: " + failure, failure);
        } else {
            reportCorruption(corruption);
        }
    }
}
