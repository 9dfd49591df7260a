package com.valmere.escrow.hub;

import com.valmere.escrow.hub.archive.backup.HistoryBackup;
import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.archive.query.HistoryEndpoints;
import com.valmere.escrow.hub.archive.query.HistoryReader;
import com.valmere.escrow.hub.archive.query.SkuCache;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.transfer.ArchiveReplicator;
import com.valmere.escrow.hub.archive.transfer.Scrubber;
import com.valmere.escrow.hub.archive.transfer.SourcePositions;
import com.valmere.escrow.hub.audit.AuditEndpoint;
import com.valmere.escrow.hub.audit.AuditSession;
import com.valmere.escrow.hub.audit.AuditWorker;
import com.valmere.escrow.hub.audit.Pruner;
import com.valmere.escrow.hub.backup.BackupSettings;
import com.valmere.escrow.hub.discrepancy.DiscrepancyEndpoint;
import com.valmere.escrow.hub.discrepancy.ExcessReturnFinder;
import com.valmere.escrow.hub.discrepancy.MergedHistoryBarrier;
import com.valmere.escrow.hub.discrepancy.ReversalScanner;
import com.valmere.escrow.hub.feed.ExportReader;
import com.valmere.escrow.hub.feed.FeedEndpoint;
import com.valmere.escrow.hub.feed.FeedReader;
import com.valmere.escrow.hub.http.PublicGiftCardKeys;
import com.valmere.escrow.hub.rebuild.PageRetainer;
import com.valmere.escrow.hub.rebuild.RecoveryService;
import com.valmere.escrow.hub.rebuild.RetainedPageEndpoints;
import com.valmere.escrow.hub.statements.FinanceEndpoints;
import com.valmere.escrow.hub.statements.KeyValueStore;
import com.valmere.escrow.hub.statements.LiabilityReader;
import com.valmere.escrow.hub.statements.StatementEndpoints;
import com.valmere.escrow.hub.statements.StatementIndex;
import com.valmere.escrow.hub.wire.BackupProgress;
import com.valmere.escrow.hub.wire.HistoryPositions;
import com.valmere.escrow.hub.wire.HistoryRequest;
import com.valmere.escrow.hub.wire.HistoryResponse;
import com.valmere.escrow.protocol.wire.StorePositions;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.Routes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One hub node's part of the archive: the history of the stores whose home shard is the node's, and the history API
 * for all stores. Confined to the archive's event loop.
 */
final class ArchiveService {
    private final ArchiveStorage storage;
    private final StorePositions initialPositions;
    private final HistoryBackup backup;
    private final HistoryClient client;
    private final HistoryReader reader;
    private final FeedReader feedReader;
    private final ExportReader exportReader;
    private final FeedEndpoint feedEndpoint;
    private final AuditWorker auditWorker;
    private final AuditEndpoint auditEndpoint;
    private final ExcessReturnFinder excessReturns;
    private final MergedHistoryBarrier barrier;
    private final ReversalScanner reversals;
    private final DiscrepancyEndpoint discrepancyEndpoint;
    private final PageRetainer retainer;
    private final RetainedPageEndpoints retainedPageEndpoints;
    private final RecoveryService recovery;
    private final ArchiveRefill refill;
    private final StatementIndex statementIndex;
    private final LiabilityReader liabilities;
    private final StatementEndpoints statementEndpoints;
    private final FinanceEndpoints financeEndpoints;

    private ArchiveService(
            NodeContext context,
            LedgerBridge ledger,
            BackupSettings backupSettings,
            KeyValueStore statementEngine,
            PublicGiftCardKeys giftCardKeys)
            throws IOException {
        storage = new ArchiveStorage(context);
        new DeferredFileLoader(context, backupSettings, storage.getDeferredFiles()).start();
        initialPositions = storage.getPositions(storage.getStores());
        SourcePositions sources = new SourcePositions();
        backup = new HistoryBackup(
                context,
                ledger,
                storage,
                store -> Math.min(
                        storage.getPosition(store), sources.getReplicatedPosition(store, storage.getPosition(store))),
                sources::getPeerPositions,
                HistoryBackup.PACKS_PER_COMPACTION);
        backup.start();
        ArchiveReplicator replicator = new ArchiveReplicator(context, storage, sources, ledger, backup);
        new Scrubber(context, storage, sources, replicator.getDownloader()).start();

        Rpc<HistoryRequest, HistoryResponse> rpc =
                new Rpc<>(context, Channel.HISTORY, HistoryRequest.parser(), HistoryResponse.parser());
        client = new HistoryClient(context, rpc);
        SkuCache skus = new SkuCache(ledger, context.shardCount());
        reader = new HistoryReader(context, ledger, storage, sources, client, skus, giftCardKeys);
        feedReader = new FeedReader(context.loop(), storage, sources, backup::getBackedUpPosition, skus, giftCardKeys);
        exportReader = new ExportReader(context, ledger, ledger, skus, giftCardKeys);
        feedEndpoint = new FeedEndpoint(context, ledger, client, giftCardKeys::computeChainFingerprint);
        auditWorker = new AuditWorker(new AuditSession.Resources(context, ledger, ledger, storage, client));
        auditEndpoint = new AuditEndpoint(context, ledger, client, skus);

        retainer = new PageRetainer(context, storage, client);
        retainedPageEndpoints = new RetainedPageEndpoints(context.loop(), retainer);
        replicator.setPageHandler(retainer::retainStorePage);
        recovery = new RecoveryService(
                context, ledger, storage, replicator.getDownloader(), client, skus, backup, retainer);
        discrepancyEndpoint = new DiscrepancyEndpoint(context, ledger, client, skus);
        barrier = new MergedHistoryBarrier(context, ledger, storage, sources);
        excessReturns = new ExcessReturnFinder(context, storage, barrier::awaitMergedHistory);
        excessReturns.start();
        new Pruner(context, ledger, storage).start();
        reversals = new ReversalScanner(context, storage, client, barrier);
        reversals.start();
        refill = new ArchiveRefill(context, storage, rpc);
        statementIndex =
                new StatementIndex(context, storage, statementEngine, ledger::defersIndexing, refill::isRefilling);
        statementIndex.start();
        liabilities = new LiabilityReader(context, ledger, ledger);
        statementEndpoints = new StatementEndpoints(context, ledger, client, giftCardKeys);
        financeEndpoints = new FinanceEndpoints(context.shardCount(), ledger, client);
        rpc.serve(this::handleRequest);
    }

    /** Recovers the archive from the node's disk before it returns. */
    static ArchiveService start(
            NodeContext context,
            LedgerBridge ledger,
            BackupSettings backupSettings,
            KeyValueStore statementEngine,
            PublicGiftCardKeys giftCardKeys) {
        try {
            return new ArchiveService(context, ledger, backupSettings, statementEngine, giftCardKeys);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open the archive of " + context.id(), e);
        }
    }

    /** Thread-safe. */
    void setAuditPrecondition(Supplier<CompletableFuture<Void>> precondition) {
        auditWorker.setPrecondition(precondition);
    }

    void registerRoutes(Routes routes) {
        new HistoryEndpoints(client).registerRoutes(routes);
        recovery.registerRoutes(routes);
        retainedPageEndpoints.registerRoutes(routes);
        feedEndpoint.registerRoutes(routes);
        auditEndpoint.registerRoutes(routes);
        discrepancyEndpoint.registerRoutes(routes);
        statementEndpoints.registerRoutes(routes);
        financeEndpoints.registerRoutes(routes);
    }

    /** Call it on the replica's event loop. */
    void trackRefill(Replica<?> replica) {
        refill.start(replica);
    }

    /** Thread-safe. */
    boolean isRefilling() {
        return refill.isRefilling();
    }

    StorePositions getInitialPositions() {
        return initialPositions;
    }

    CompletableFuture<Map<Integer, HistoryClient.Positions>> getHistoryPositions() {
        return client.getHistoryPositions();
    }

    /** Thread-safe. */
    BackupProgress getBackupProgress() {
        return backup.getProgress();
    }

    HistoryPositions getPositionSnapshot() {
        return backup.getPositionSnapshot();
    }

    private CompletableFuture<HistoryResponse> handleRequest(NodeId sender, HistoryRequest request) {
        HistoryResponse.Builder response = HistoryResponse.newBuilder();
        CompletableFuture<HistoryResponse.Builder> result = switch (request.getKindCase()) {
            case READ_OPERATIONS ->
                reader.readOperations(request.getReadOperations()).thenApply(response::setRendered);
            case READ_FEED ->
                feedReader.readPart(request.getReadFeed(), isRefilling()).thenApply(response::setFeedPart);
            case READ_EXPORT -> exportReader.readPart(request.getReadExport()).thenApply(response::setExportPart);
            case GET_POSITIONS ->
                CompletableFuture.completedFuture(response.setPositions(storage.getPositions(storage.getStores()))
                        .addAllBackedUpPositions(Arrays.stream(storage.getStores())
                                .mapToObj(backup::getBackedUpPosition)
                                .toList())
                        .setIsRefilling(isRefilling()));
            case AUDIT -> auditWorker.handleRequest(request.getAudit()).thenApply(response::setAudit);
            case REBUILD_STORE -> recovery.rebuildStore(request).thenApply(response::setRendered);
            case CHECK_SALVAGE -> recovery.checkSalvage(request).thenApply(response::setRendered);
            case GET_SALVAGE_STATUS ->
                recovery.getStatus(request.getGetSalvageStatus()).thenApply(response::setRendered);
            case SALVAGE_PAGE -> recovery.salvagePage(request).thenApply(response::setRendered);
            case GET_CLOSED_POSITION ->
                recovery.getClosedPosition(request.getGetClosedPosition()).thenApply(response::setClosedPosition);
            case GET_DIGEST -> recovery.computeDigest(request.getGetDigest()).thenApply(response::setDigest);
            case DETECT_FORK -> recovery.detectFork(request.getDetectFork()).thenApply(response::setIsForked);
            case RETAIN_PAGE -> retainer.retainPage(request.getRetainPage()).thenApply(_ -> response);
            case ADD_REVERSALS -> excessReturns.receiveBatch(request.getAddReversals());
            case DISCARD_INCARNATION ->
                excessReturns
                        .discardIncarnation(request.getDiscardIncarnation())
                        .thenApply(response::setIncarnation);
            case FLUSH_REVERSALS -> reversals.flushReversals().thenApply(response::addAllReceiverIncarnations);
            case LIST_EXCESS_RETURNS ->
                excessReturns
                        .listExcessReturns(request.getListExcessReturns())
                        .thenApply(listed ->
                                response.addAllExcessReturns(listed).setIncarnation(excessReturns.getIncarnation()));
            case READ_STATEMENT ->
                statementIndex.readStatement(request.getReadStatement()).thenApply(response::setStatementPart);
            case READ_TRANSFERS ->
                (request.getReadTransfers().getAllowsStale()
                                ? CompletableFuture.completedFuture(null)
                                : barrier.awaitMergedHistory())
                        .thenCompose(_ -> statementIndex.readTransfers(request.getReadTransfers()))
                        .thenApply(response::setTransferPart);
            case READ_TOTALS ->
                statementIndex.renderTotals(request.getReadTotals()).thenApply(response::setRendered);
            case SUM_LIABILITIES ->
                liabilities.readSums(request.getSumLiabilities()).thenApply(response::setLiabilities);
            case KIND_NOT_SET ->
                CompletableFuture.failedFuture(new UnavailableException(sender + " sent an unknown request"));
        };
        return result.thenApply(HistoryResponse.Builder::build);
    }
}
