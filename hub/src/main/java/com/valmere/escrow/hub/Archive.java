package com.valmere.escrow.hub;

import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.backup.BackupGate;
import com.valmere.escrow.hub.backup.BackupSettings;
import com.valmere.escrow.hub.http.PublicGiftCardKeys;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.routing.ReplicaRole;
import com.valmere.escrow.hub.statements.KeyValueStore;
import com.valmere.escrow.hub.statements.MemoryKeyValueStore;
import com.valmere.escrow.hub.wire.BackupProgress;
import com.valmere.escrow.hub.wire.HistoryPositions;
import com.valmere.escrow.protocol.wire.StorePositions;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.http.Routes;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Runs the {@link ArchiveService} on an event loop of its own, so that transfers, scans and audits cannot delay a borrow.
 * Confined to the ledger's event loop.
 */
public final class Archive {
    private final EventLoop ledgerLoop;
    private final EventLoop archiveLoop;
    private final ArchiveService service;

    /** Starts an archive without a backup, whose replica is always current. */
    public Archive(
            NodeContext context, Executor executor, EventLoop ledgerLoop, LedgerClient ledger, Ledger ownReplica) {
        this(
                context,
                executor,
                ledgerLoop,
                ledger,
                ownReplica,
                () -> ReplicaRole.FOLLOWER,
                BackupGate.DISABLED,
                BackupSettings.NONE,
                new MemoryKeyValueStore(),
                PublicGiftCardKeys.createInsecure());
    }

    /**
     * Recovers the archive from the node's disk before it returns.
     *
     * @param context has the archive's loop
     * @param executor runs a task on that loop's thread, while this constructor blocks
     * @param ownReplica this node's replica of its ledger shard
     */
    public Archive(
            NodeContext context,
            Executor executor,
            EventLoop ledgerLoop,
            LedgerClient ledger,
            Ledger ownReplica,
            Supplier<ReplicaRole> role,
            BackupGate gate,
            BackupSettings backupSettings,
            KeyValueStore statementEngine,
            PublicGiftCardKeys giftCardKeys) {
        this.ledgerLoop = ledgerLoop;
        this.archiveLoop = context.loop();
        LedgerBridge bridge = new LedgerBridge(ledgerLoop, context, ledger, ownReplica, role, gate);

        try {
            this.service = CompletableFuture.supplyAsync(
                            () -> ArchiveService.start(context, bridge, backupSettings, statementEngine, giftCardKeys),
                            executor)
                    .join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    public void registerRoutes(Routes routes) {
        service.registerRoutes((method, pathTemplate, access, queryParameters, handler) -> routes.add(
                method,
                pathTemplate,
                access,
                queryParameters,
                request -> Futures.callOnLoop(
                        archiveLoop,
                        ledgerLoop,
                        () -> handler.prepareHandler(request).handleRequest(request))));
    }

    /** Fails this node's part of an audit if {@code precondition}, which runs on the ledger's loop, fails. */
    void setAuditPrecondition(Supplier<CompletableFuture<Void>> precondition) {
        service.setAuditPrecondition(() -> Futures.callOnLoop(ledgerLoop, archiveLoop, precondition));
    }

    void trackRefill(Replica<?> replica) {
        service.trackRefill(replica);
    }

    /** Returns whether the node has rejoined its shard, and still lacks a part of its peers' history. */
    boolean isRefilling() {
        return service.isRefilling();
    }

    /** Returns the positions that this node's disk had at the start, before any upload. */
    StorePositions getInitialPositions() {
        return service.getInitialPositions();
    }

    /** Returns this hub's archived position by store. Never fails: a store whose node is down is absent. */
    public CompletableFuture<Int2LongMap> getArchivedPositions() {
        return getHistoryPositions().thenApply(HistoryClient::selectArchivedPositions);
    }

    /** Like {@link #getArchivedPositions}, with the backed-up positions. */
    public CompletableFuture<Map<Integer, HistoryClient.Positions>> getHistoryPositions() {
        return Futures.callOnLoop(archiveLoop, ledgerLoop, service::getHistoryPositions);
    }

    /** Thread-safe. */
    HistoryPositions getPositionSnapshot() {
        return service.getPositionSnapshot();
    }

    /** Thread-safe. */
    BackupProgress getBackupProgress() {
        return service.getBackupProgress();
    }
}
