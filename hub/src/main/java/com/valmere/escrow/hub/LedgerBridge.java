package com.valmere.escrow.hub;

import com.valmere.escrow.hub.archive.transfer.HistoryFence;
import com.valmere.escrow.hub.audit.LedgerCapture;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.ledger.LedgerView;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The archive's only access to the ledger, which runs on another event loop. Its methods run on the archive's loop. */
final class LedgerBridge implements LedgerClient, LedgerCapture, HistoryFence {
    private static final long FENCE_POLL_INTERVAL_MS = 100;

    /** A storm takes longer only with too few shards, and those leave other cores idle. journal/storm-merge.md has the figures. */
    private static final long MAX_DEFERRAL_MS = 10_000;

    private final EventLoop ledgerLoop;
    private final EventLoop archiveLoop;
    private final LedgerClient client;
    private final Ledger ownReplica;
    private volatile Map<Integer, Long> minGenerationByStore;
    private volatile boolean defersBulkTransfers;
    private volatile int formatVersion;
    private long lastIdleTimeMs;

    /** Must be called on {@code ledgerLoop}. */
    LedgerBridge(EventLoop ledgerLoop, EventLoop archiveLoop, LedgerClient client, Ledger ownReplica) {
        this.ledgerLoop = ledgerLoop;
        this.archiveLoop = archiveLoop;
        this.client = client;
        this.ownReplica = ownReplica;
        this.lastIdleTimeMs = ledgerLoop.getMonotonicTimeMs();
        pollLedger();
        ledgerLoop.scheduleRepeatedly(FENCE_POLL_INTERVAL_MS, this::pollLedger);
    }

    private void pollLedger() {
        minGenerationByStore = ownReplica.getMinHistoryGenerations();
        formatVersion = ownReplica.getFormatVersion();
        long nowMs = ledgerLoop.getMonotonicTimeMs();
        if (!ownReplica.isBusy()) {
            lastIdleTimeMs = nowMs;
        }
        defersBulkTransfers = ownReplica.isBusy() && nowMs - lastIdleTimeMs < MAX_DEFERRAL_MS;
    }

    int getFormatVersion() {
        return formatVersion;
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
}
