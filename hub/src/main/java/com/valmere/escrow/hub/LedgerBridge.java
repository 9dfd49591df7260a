package com.valmere.escrow.hub;

import com.valmere.escrow.hub.archive.backup.ShardBackup;
import com.valmere.escrow.hub.archive.transfer.HistoryFence;
import com.valmere.escrow.hub.audit.LedgerCapture;
import com.valmere.escrow.hub.backup.BackupGate;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.ledger.LedgerView;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.routing.ReplicaRole;
import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The archive's only access to the ledger, which runs on another event loop. Its methods run on the archive's loop. */
final class LedgerBridge implements LedgerClient, LedgerCapture, HistoryFence, ShardBackup {
    private static final long FENCE_POLL_INTERVAL_MS = 100;

    /** A shard of the full chain needs 10 to 16 s for a storm's merges. journal/storm-wait.md has the figures. */
    private static final long MAX_TRANSFER_DEFERRAL_MS = 20_000;

    /** A storm does not end while its shard has no quorum, and the index must then still follow the archive. */
    private static final long MAX_INDEX_DEFERRAL_MS = 60_000;

    private final EventLoop ledgerLoop;
    private final EventLoop archiveLoop;
    private final LedgerClient client;
    private final Ledger ownReplica;
    private final int ownShard;
    private final Supplier<ReplicaRole> role;
    private final BackupGate gate;
    private volatile Map<Integer, Long> minGenerationByStore;
    private volatile boolean defersBulkTransfers;
    private volatile boolean defersIndexing;
    private volatile long incarnation = NO_INCARNATION;
    private volatile @Nullable BackupConfiguration backupConfiguration;
    private volatile boolean isLeader;
    private long lastIdleTimeMs;

    /** Must be called on {@code ledgerLoop}. */
    LedgerBridge(
            EventLoop ledgerLoop,
            NodeContext archiveContext,
            LedgerClient client,
            Ledger ownReplica,
            Supplier<ReplicaRole> role,
            BackupGate gate) {
        this.ownShard = archiveContext.id().group();
        this.role = role;
        this.gate = gate;
        this.ledgerLoop = ledgerLoop;
        this.archiveLoop = archiveContext.loop();
        this.client = client;
        this.ownReplica = ownReplica;
        this.lastIdleTimeMs = ledgerLoop.getMonotonicTimeMs();
        pollLedger();
        ledgerLoop.scheduleRepeatedly(FENCE_POLL_INTERVAL_MS, this::pollLedger);
    }

    private void pollLedger() {
        minGenerationByStore = ownReplica.getMinHistoryGenerations();
        ReplicaRole currentRole = role.get();
        isLeader = currentRole == ReplicaRole.LEADER;
        if (currentRole != ReplicaRole.CATCHING_UP) {
            backupConfiguration = ownReplica.getBackupConfiguration();
        }
        if (isLeader || currentRole == ReplicaRole.FOLLOWER) {
            incarnation = ownReplica.isSuperseded() ? NO_INCARNATION : ownReplica.getIncarnation();
        }
        long nowMs = ledgerLoop.getMonotonicTimeMs();
        if (!ownReplica.isBusy()) {
            lastIdleTimeMs = nowMs;
        }
        defersBulkTransfers = ownReplica.isBusy() && nowMs - lastIdleTimeMs < MAX_TRANSFER_DEFERRAL_MS;
        defersIndexing = ownReplica.isBusy() && nowMs - lastIdleTimeMs < MAX_INDEX_DEFERRAL_MS;
    }

    /** Returns whether the statement index must yield to the merges of a storm. */
    boolean defersIndexing() {
        return defersIndexing;
    }

    @Override
    public CompletableFuture<CommandResult> submit(int shard, LedgerCommand command) {
        return Futures.callOnLoop(ledgerLoop, archiveLoop, () -> client.submit(shard, command));
    }

    @Override
    public CompletableFuture<QueryResult> query(int shard, LedgerQuery query, boolean allowStale) {
        return Futures.callOnLoop(ledgerLoop, archiveLoop, () -> client.query(shard, query, allowStale));
    }

    @Override
    public CompletableFuture<Optional<String>> findDivergence(int shard) {
        return Futures.callOnLoop(ledgerLoop, archiveLoop, () -> client.findDivergence(shard));
    }

    @Override
    public CompletableFuture<LedgerView> captureView() {
        return Futures.callOnLoop(
                ledgerLoop, archiveLoop, () -> CompletableFuture.completedFuture(ownReplica.captureLedger()));
    }

    @Override
    public void closeView(LedgerView view) {
        ledgerLoop.execute(view::close);
    }

    @Override
    public boolean defersBulkTransfers() {
        return defersBulkTransfers;
    }

    @Override
    public boolean acceptsHistory(int store, long position) {
        return Generations.getGeneration(position) >= minGenerationByStore.getOrDefault(store, 0L);
    }

    @Override
    public long getIncarnation() {
        return incarnation;
    }

    @Override
    public @Nullable BackupConfiguration getBackupConfiguration() {
        return backupConfiguration;
    }

    @Override
    public boolean isLeader() {
        return isLeader;
    }

    @Override
    public CompletableFuture<Long> awaitLogBackup() {
        LedgerQuery query =
                LedgerQuery.newBuilder().setGetBackup(Tick.getDefaultInstance()).build();
        return Futures.callOnLoop(
                ledgerLoop,
                archiveLoop,
                () -> client.query(ownShard, query, false)
                        .thenApply(QueryResult::getLedgerIndex)
                        .thenCompose(index -> gate.awaitBackedUp(index).thenApply(_ -> index)));
    }

    @Override
    public CompletableFuture<Void> awaitBackup(int shard) {
        return Futures.callOnLoop(ledgerLoop, archiveLoop, () -> client.awaitBackup(shard));
    }

    @Override
    public CompletableFuture<Long> getBackedUpIndex(int shard, long index, boolean allowStale) {
        return Futures.callOnLoop(ledgerLoop, archiveLoop, () -> client.getBackedUpIndex(shard, index, allowStale));
    }

    @Override
    public <T> CompletableFuture<T> callRepository(BackupGate.RepositoryTask<T> task) {
        return Futures.callOnLoop(ledgerLoop, archiveLoop, () -> gate.callRepository(task));
    }
}
