package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.accounts.Accounts;
import com.valmere.escrow.hub.ledger.allocation.AllocationPolicy;
import com.valmere.escrow.hub.ledger.allocation.BalanceSlices;
import com.valmere.escrow.hub.ledger.allocation.Borrows;
import com.valmere.escrow.hub.ledger.allocation.Denials;
import com.valmere.escrow.hub.ledger.allocation.Grants;
import com.valmere.escrow.hub.ledger.allocation.OvercommittedItems;
import com.valmere.escrow.hub.ledger.allocation.PrefetchHolds;
import com.valmere.escrow.hub.ledger.allocation.RationingPolicy;
import com.valmere.escrow.hub.ledger.allocation.Rebalancer;
import com.valmere.escrow.hub.ledger.allocation.Recalls;
import com.valmere.escrow.hub.ledger.allocation.Refills;
import com.valmere.escrow.hub.ledger.allocation.SellOutDetector;
import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.catalog.BlockedSales;
import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.catalog.DemandTokens;
import com.valmere.escrow.hub.ledger.catalog.FoundLimitPublisher;
import com.valmere.escrow.hub.ledger.catalog.ItemCommands;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.common.Settings;
import com.valmere.escrow.hub.ledger.common.StormDetector;
import com.valmere.escrow.hub.ledger.common.WorkCounts;
import com.valmere.escrow.hub.ledger.records.Checkpoints;
import com.valmere.escrow.hub.ledger.records.ExternalActions;
import com.valmere.escrow.hub.ledger.records.RecordIds;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.DeliveryPriority;
import com.valmere.escrow.hub.ledger.session.Divergences;
import com.valmere.escrow.hub.ledger.session.MissingRangeList;
import com.valmere.escrow.hub.ledger.session.RestoreEvidence;
import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.session.ShardQuota;
import com.valmere.escrow.hub.ledger.session.StoreQuotas;
import com.valmere.escrow.hub.ledger.settlement.MergedHistories;
import com.valmere.escrow.hub.ledger.settlement.Rebuilds;
import com.valmere.escrow.hub.ledger.settlement.ReportMerger;
import com.valmere.escrow.hub.ledger.settlement.SessionCommands;
import com.valmere.escrow.hub.ledger.settlement.Settlement;
import com.valmere.escrow.hub.ledger.settlement.SumApplier;
import com.valmere.escrow.hub.ledger.settlement.SumBatch;
import com.valmere.escrow.hub.ledger.stock.Adjustments;
import com.valmere.escrow.hub.ledger.stock.CountDecisionLog;
import com.valmere.escrow.hub.ledger.stock.Counts;
import com.valmere.escrow.hub.ledger.stock.ProvisionalFinds;
import com.valmere.escrow.hub.ledger.stock.RecentCounts;
import com.valmere.escrow.hub.ledger.stock.RepeatedImports;
import com.valmere.escrow.hub.ledger.stock.StockRecords;
import com.valmere.escrow.hub.ledger.stock.Version2Counts;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.OpenStore;
import com.valmere.escrow.hub.wire.RecordRestore;
import com.valmere.escrow.hub.wire.RetireStore;
import com.valmere.escrow.hub.wire.SellOutImage;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.wire.Report;
import java.util.stream.IntStream;

/** One shard's replicated state: its parts, and the order in which a command runs through them. */
final class Shard {
    final LedgerClock clock = new LedgerClock();
    final Settings settings = new Settings();
    final WorkCounts workCounts = new WorkCounts();
    final StormDetector stormDetector = new StormDetector();
    final Sessions sessions = new Sessions(clock);
    final Restores restores = new Restores(sessions, clock);
    final MissingRangeList missingRanges = new MissingRangeList(sessions);
    final Checkpoints checkpoints = new Checkpoints();
    final EscrowTable table;
    final RestoreEvidence restoreEvidence;
    final WatchedKeys watchedKeys;
    final Records records;
    final Catalog catalog;
    final Grants grants;
    final Rebalancer rebalancer;
    final StockRecords stockRecords;
    final FoundLimitPublisher foundLimits;
    final OvercommittedItems overcommittedItems;
    final Accounts accounts;
    final ReportMerger reportMerger;
    final Divergences divergences;
    final MergedHistories mergedHistories;
    final Rebuilds rebuilds;

    private final DemandTokens demandTokens = new DemandTokens();
    private final SellOutDetector sellOutDetector = new SellOutDetector(clock);
    private final PrefetchHolds prefetchHolds = new PrefetchHolds(clock);
    final RecentCounts recentCounts = new RecentCounts();
    private final CountDecisionLog countDecisions;
    private final Refills refills;
    private final Denials denials;
    private final Borrows borrows;
    private final Settlement settlement;
    private final Adjustments adjustments;
    private final BlockedSales blockedSales;
    final Counts counts;
    final RepeatedImports repeatedImports;
    private final ItemCommands itemCommands;
    private final SessionCommands sessionCommands;

    Shard(int shard, int shardCount, RecordFile recordFile) {
        table = new EscrowTable(shard, shardCount);
        restoreEvidence = new RestoreEvidence(table, sessions, restores, clock, settings);
        watchedKeys = new WatchedKeys(table);
        RecordIds recordIds = new RecordIds(shard, shardCount);
        ExternalActions actions = new ExternalActions(recordFile, recordIds, sessions, restores, clock, settings);
        records = new Records(recordFile, recordIds, actions, clock, settings);
        RationingPolicy rationing = new RationingPolicy(sessions, sellOutDetector, clock);
        AllocationPolicy policy = new AllocationPolicy(sessions, rationing, settings, clock);
        Recalls recalls = new Recalls(policy, clock, workCounts);
        grants = new Grants(sessions, policy, recalls, settings, workCounts);
        rebalancer = new Rebalancer(table, sessions, grants, watchedKeys, clock);
        refills = new Refills(
                sessions,
                policy,
                grants,
                rebalancer,
                new BalanceSlices(sessions, grants, recalls, watchedKeys, prefetchHolds, shardCount));
        stockRecords = new StockRecords(table);
        foundLimits = new FoundLimitPublisher(table, sessions, settings);
        overcommittedItems = new OvercommittedItems(table, sessions);
        catalog = new Catalog(table, sessions, grants, foundLimits);
        accounts = new Accounts(
                table, sessions, refills, watchedKeys, records, restores, restoreEvidence, clock, settings);
        denials = new Denials(sessions, grants, settings);
        borrows = new Borrows(sessions, grants, recalls, policy, denials, refills, clock);
        settlement = new Settlement(table, sessions, recalls, catalog, records, restores, restoreEvidence, settings);
        adjustments = new Adjustments(
                catalog,
                refills,
                stockRecords,
                recentCounts,
                foundLimits,
                watchedKeys,
                settlement::claimOverrun,
                records,
                restoreEvidence,
                settings,
                clock);
        repeatedImports = new RepeatedImports(
                table, catalog, sessions, restores, restoreEvidence, accounts::createIfAbsent, recordFile);
        countDecisions = new CountDecisionLog(table, restores, restoreEvidence, clock, recordFile);
        counts = new Counts(
                sessions,
                repeatedImports,
                catalog,
                stockRecords,
                adjustments,
                refills,
                foundLimits,
                watchedKeys,
                recentCounts,
                new ProvisionalFinds(sessions),
                countDecisions,
                settlement::claimOverrun,
                records,
                restores,
                settings,
                clock);
        itemCommands = new ItemCommands(
                table,
                catalog,
                sessions,
                refills,
                foundLimits,
                watchedKeys,
                records,
                demandTokens,
                restoreEvidence,
                settings,
                clock);
        sessionCommands = new SessionCommands(table, sessions, catalog, watchedKeys, clock);
        StoreQuotas storeQuotas = new StoreQuotas(table, settings);
        reportMerger = new ReportMerger(
                table,
                sessions,
                sessionCommands,
                accounts,
                new SumApplier.Parts(
                        accounts, refills, counts, sellOutDetector, watchedKeys, clock, new SumBatch(table, accounts)),
                borrows,
                denials,
                settlement,
                watchedKeys,
                records,
                storeQuotas,
                new ShardQuota(sessions, settings, storeQuotas),
                clock,
                stormDetector,
                workCounts);
        blockedSales = new BlockedSales(sessions, catalog, records, settings);
        divergences = new Divergences(sessions, clock);
        mergedHistories = new MergedHistories(records.file);
        rebuilds = new Rebuilds(sessions, divergences, mergedHistories, reportMerger, restoreEvidence, clock, settings);
    }

    CommandResult apply(long index, LedgerCommand command) {
        clock.advance(index, command.getTimeMs());
        if (!settings.isAtLeast(FormatVersion.V3) && command.getFormatVersion() >= FormatVersion.V3) {
            new Version2Counts(records, catalog).recordUpgrade(clock.getWallTimeMs());
        }
        settings.raiseFormatVersion(command.getFormatVersion());
        // The grants and recalls of a merge or a pass commute. Those of a review answer borrows, and must keep their
        // order.
        sessions.setMustKeepDirectiveOrder(settings.isVersion1());
        sessions.setDeliveryPriority(getDeliveryPriority(command));
        CommandResult.Builder result = switch (command.getKindCase()) {
            case IMPORT_ITEMS, IMPORT_STOCK, ADJUST_ITEM -> counts.observeHubChange(() -> dispatchCommand(command));
            default -> dispatchCommand(command);
        };
        sessions.setDeliveryPriority(DeliveryPriority.PROMPT);
        sessions.setMustKeepDirectiveOrder(true);
        settlement.listResumableKeys().forEach(this::touchKey);
        watchedKeys.reviewTouched(this::reviewKey);
        sessions.finishCommand();
        return result.setLedgerIndex(index).build();
    }

    /** Discards what may differ between replicas that release 0.2.0 upgraded from version 1, and plans every located item anew. */
    void resetAllocationHints() {
        sellOutDetector.restore(SellOutImage.getDefaultInstance());
        stormDetector.restoreFrom(LedgerImage.getDefaultInstance());
        rebalancer.clearLentItems();
        for (int index = 0; index < table.getItemCount(); index++) {
            Item item = table.getItem(index);
            item.getDemand().clearRecentSales();
            if (item.mayHaveStandby()) {
                rebalancer.requestPass(item);
            }
        }
    }

    boolean needsTick() {
        return !borrows.getKeys().isEmpty()
                || !prefetchHolds.isEmpty()
                || !adjustments.getWaitingKeys().isEmpty()
                || settlement.isAwaitingEvidence()
                || restoreEvidence.awaitsDeadline()
                || rebalancer.hasRequestThrough(Long.MAX_VALUE)
                || stormDetector.isStorm();
    }

    /** Refills and rebalancing would otherwise cost each session a push and a report for every command. */
    private static DeliveryPriority getDeliveryPriority(LedgerCommand command) {
        return switch (command.getKindCase()) {
            case MERGE_REPORT, TICK, IMPORT_ITEMS, IMPORT_ACCOUNTS, IMPORT_DEMAND, IMPORT_STOCK ->
                DeliveryPriority.ROUTINE;
            default -> DeliveryPriority.PROMPT;
        };
    }

    private CommandResult.Builder dispatchCommand(LedgerCommand command) {
        return switch (command.getKindCase()) {
            case MERGE_REPORT -> {
                divergences.recordDivergence(command.getMergeReport());
                yield mergeReport(command.getMergeReport());
            }
            case EXPIRE_SESSION -> sessionCommands.expireSession(command.getExpireSession());
            case ALLOW_RECLAIM -> sessionCommands.allowReclaim(command.getAllowReclaim());
            case OPEN_STORE -> openStore(command.getOpenStore());
            case RETIRE_STORE -> retireStore(command.getRetireStore());
            case RECORD_RESTORE -> recordRestore(command.getRecordRestore());
            case ADD_IMPORT_DEPENDENCIES -> {
                counts.addLostDecisions(command.getAddImportDependencies());
                yield repeatedImports.addDependencies(command.getAddImportDependencies());
            }
            case PUT_MISSING_RANGE -> missingRanges.putRange(command.getPutMissingRange());
            case RAISE_HUB_CHANGE_COUNT -> {
                records.raiseHubChangeCount(command.getRaiseHubChangeCount());
                yield Results.ofOk();
            }
            case REBUILD_STORE ->
                blockedSales.observeRebuild(
                        command.getRebuildStore().getFinalReport(),
                        () -> rebuilds.rebuildStore(command.getRebuildStore()));
            case FENCE_STORE -> sessionCommands.fenceStore(command.getFenceStore(), settings);
            case STAGE_SALVAGE -> rebuilds.stageSalvage(command.getStageSalvage());
            case APPEND_MERGE_RECORDS -> rebuilds.appendMergeRecords(command.getAppendMergeRecords());
            case BOOK_GAPS -> rebuilds.recordGapAdjustments(command.getBookGaps());
            case ADD_CHECKPOINT_PART -> checkpoints.addPart(command.getAddCheckpointPart());
            case IMPORT_ITEMS ->
                repeatedImports
                        .findRefusal(() -> itemCommands.addsStockToExistingItem(command.getImportItems()))
                        .orElseGet(() -> itemCommands.importItems(command.getImportItems(), command.getFencingToken()));
            case IMPORT_DEMAND -> itemCommands.importDemand(command.getImportDemand(), command.getFencingToken());
            case PUT_ITEM -> itemCommands.putItem(command.getPutItem(), command.getFencingToken());
            case IMPORT_STOCK ->
                repeatedImports
                        .findRefusal(() -> repeatedImports.hasUnexaminedStore(command.getImportStock()))
                        .orElseGet(() -> {
                            repeatedImports.prepareStockRows(command.getImportStock());
                            return counts.importStock(command.getImportStock(), rebuilds::awaitsFinalReport);
                        });
            case CLAIM_SKUS ->
                Results.ofOk()
                        .addAllClaimedSkus(command.getClaimSkus().getSkusList().stream()
                                .map(catalog::claimSku)
                                .toList());
            case ISSUE_FENCING_TOKEN -> Results.ofOk();
            case IMPORT_ACCOUNTS ->
                repeatedImports
                        .findRefusal(() -> accounts.addsPoints(command.getImportAccounts()))
                        .orElseGet(() -> accounts.importAccounts(command.getImportAccounts()));
            case ADJUST_ITEM -> adjustments.adjustItem(command.getAdjustItem());
            case UPDATE_ACTION -> records.actions.updateAction(command.getUpdateAction());
            case LOAD_CHARGES -> {
                records.actions.getOpenActions().loadCharges(command.getLoadCharges());
                yield Results.ofOk();
            }
            case UPDATE_SETTINGS -> updateSettings(command);
            case TICK -> {
                clock.countTick();
                refills.expireHolds(table);
                stormDetector.countTick();
                if (!stormDetector.isStorm()) {
                    rebalancer.runPasses(this::isAwaited);
                }
                borrows.getKeys().forEach(this::touchKey);
                adjustments.getWaitingKeys().forEach(this::touchKey);
                yield Results.ofOk();
            }
            // Skipping a newer release's command would make this replica diverge.
            default -> throw new IllegalStateException("unknown ledger command; upgrade this node");
        };
    }

    private CommandResult.Builder openStore(OpenStore command) {
        CommandResult.Builder result = sessionCommands.openStore(command.getStore());
        if (result.getStatus() == CommandResult.Status.STATUS_CREATED && settings.isAtLeast(FormatVersion.V3)) {
            restores.recordOpening(command.getStore(), command.getIsRestored());
            if (command.getIsRestored()) {
                restoreEvidence.confirmRestore(command.getStore());
            }
        }
        return result;
    }

    private CommandResult.Builder retireStore(RetireStore command) {
        Session session = sessions.find(command.getStore());
        if (session != null && command.getIsForced()) {
            // The review of these keys follows the loss of the store's slices.
            adjustments.retryDeferredCancellations(adjustments.listDeferredKeys(session));
        }
        return sessionCommands.retireStore(command, settings.isVersion1());
    }

    private CommandResult.Builder mergeReport(Report report) {
        CommandResult.Builder result;
        if (settings.isVersion1()) {
            result = reportMerger.merge(report);
        } else {
            boolean wasReplaying = restores.isReplaying(report.getStore());
            if (restores.isRolledBack(report)) {
                confirmCountsUnlessReplaying();
            }
            restores.beginReplayIfRolledBack(report);
            if (!wasReplaying && restores.isReplaying(report.getStore()) && settings.isAtLeast(FormatVersion.V3)) {
                restoreEvidence.confirmRestore(report.getStore());
                restores.recordRollback(records.actions.getNextId());
                records.actions.reviseBackedUpActions();
                records.skipLostIds();
            }
            restoreEvidence.addEvidence(report);
            result = blockedSales.observeMerge(report, reportMerger::merge);
        }
        boolean isReplayingAfterMove = restoreEvidence.mayBeMove() && restores.isReplaying(report.getStore());
        restores.finishReplayIfLive(report.getStore());
        if (isReplayingAfterMove && !restores.isReplaying(report.getStore())) {
            repeatedImports.confirmStockRows(report.getStore());
        }
        restoreEvidence.removeUnlessReplaying(report.getStore());
        return result;
    }

    private CommandResult.Builder recordRestore(RecordRestore command) {
        if (!restores.isRecorded(command.getTrustedAtMs())) {
            if (settings.isAtLeast(FormatVersion.V3)) {
                confirmCountsUnlessReplaying();
                restoreEvidence.beginCollection();
            }
            restores.recordRestore(records.actions.getNextId(), settings.wasVersion1());
            records.actions.reviseBackedUpActions();
            if (settings.isAtLeast(FormatVersion.V3)) {
                if (command.getIsDiverged()) {
                    records.actions.markDivergedActionsInDoubt();
                }
                records.skipLostIds();
                restores.recordMergedPositions();
            }
            sessions.getAll().stream().filter(Session::isLive).forEach(sessionCommands::expireSession);
        }
        if (command.hasArchivedPositions()) {
            restores.recordArchivedPositions(command.getArchivedPositions());
        }
        return Results.ofOk();
    }

    private void confirmCountsUnlessReplaying() {
        if (!restores.isAnyStoreReplaying()) {
            recentCounts.confirmProvisionalCounts();
            counts.provisionalFinds().confirmFinds();
        }
    }

    private CommandResult.Builder updateSettings(LedgerCommand command) {
        long oldFoundLimit = settings.getFoundLimit();
        boolean hadForbiddenOversell = settings.forbidsOversell();
        settings.update(command.getUpdateSettings(), command.getFencingToken());
        watchedKeys.getAll().forEach(this::touchKey);
        boolean haveOversellLimitsChanged = settings.forbidsOversell() != hadForbiddenOversell;
        if (haveOversellLimitsChanged || settings.getFoundLimit() != oldFoundLimit) {
            foundLimits.publishRange(0, table.getItemCount());
        }
        if (haveOversellLimitsChanged) {
            IntStream.range(0, table.getItemCount())
                    .mapToObj(table::getItem)
                    .filter(Item::mayHaveStandby)
                    .forEach(rebalancer::requestPass);
        }
        return Results.ofOk();
    }

    /** Advances everything that waits on a key, and returns whether the key must stay watched. */
    private boolean reviewKey(Escrow escrow) {
        long key = escrow.getKey();
        settlement.settleClaims(escrow);
        boolean hasWithheldGains = escrow instanceof Item countedItem
                && counts.releaseWithheldGains(countedItem, settlement.hasClaims(key));
        long oldOverrun = escrow.getOverrun();
        adjustments.advanceRemovals(escrow);
        if (escrow.getOverrun() > oldOverrun) {
            // A correction has opened claims for its backlog debits.
            settlement.settleClaims(escrow);
        }
        boolean hasRemoval = adjustments.getWaitingKeys().contains(key);
        denials.liftStaleMarkers(escrow);
        long oldExclusive = escrow.getTotalExclusive();
        borrows.serveBorrowers(escrow, !hasRemoval);
        // The report of a borrower's sale rebalances the key. Rebalancing now could recall the units before they are
        // sold.
        boolean awaitsSale =
                escrow.getTotalExclusive() > oldExclusive || borrows.getKeys().contains(key);
        if (!(escrow instanceof Item) && !awaitsSale) {
            refills.balanceSlices().trimStandby(escrow);
        }
        boolean hasExcessStandby = escrow instanceof Item item
                ? rebalancer.reviewStandby(item)
                : refills.balanceSlices().hasUnreachableExcess(escrow);
        boolean mustStayWatched = isAwaited(key)
                || hasExcessStandby
                || escrow.isOvercommitted()
                || denials.hasMarkers(key)
                || hasWithheldGains;
        if (!mustStayWatched && !awaitsSale && escrow instanceof Item item) {
            refills.requestPassIfPlanned(item);
        }
        return mustStayWatched;
    }

    /** Returns whether a claim, a removal or a borrower waits for units of the key. */
    private boolean isAwaited(long key) {
        return settlement.hasClaims(key)
                || adjustments.getWaitingKeys().contains(key)
                || borrows.getKeys().contains(key);
    }

    private void touchKey(long key) {
        watchedKeys.markForReview(table.get(key));
    }

    /** Returns all state but the table. It shares only immutable messages with this shard. */
    LedgerImage toImage() {
        LedgerImage.Builder image = LedgerImage.newBuilder().setClock(clock.toImage());
        settings.saveTo(image);
        workCounts.saveTo(image);
        stormDetector.saveTo(image);
        sessions.saveTo(image);
        restores.saveTo(image);
        restoreEvidence.saveTo(image);
        repeatedImports.saveTo(image);
        missingRanges.saveTo(image);
        catalog.saveTo(image);
        watchedKeys.saveTo(image);
        records.saveTo(image);
        denials.saveTo(image);
        stockRecords.saveTo(image);
        recentCounts.saveTo(image);
        counts.provisionalFinds().saveTo(image);
        borrows.saveTo(image);
        prefetchHolds.saveTo(image);
        settlement.saveTo(image);
        adjustments.saveTo(image);
        return image.setDemandTokens(demandTokens.toImage())
                .setRebuilds(rebuilds.getImage())
                .setRebalancer(rebalancer.toImage())
                .setSellOut(sellOutDetector.toImage())
                .setCheckpoints(checkpoints.getImage())
                .build();
    }

    /** Restores a new shard, after its table. */
    void restoreFrom(LedgerImage image) {
        clock.restore(image.getClock());
        settings.restoreFrom(image);
        workCounts.restoreFrom(image);
        stormDetector.restoreFrom(image);
        sessions.restoreFrom(image);
        restores.restoreFrom(image);
        restoreEvidence.restoreFrom(image);
        repeatedImports.restoreFrom(image);
        missingRanges.restoreFrom(image);
        catalog.restoreFrom(image);
        watchedKeys.restoreFrom(image);
        records.restoreFrom(image);
        denials.restoreFrom(image);
        stockRecords.restoreFrom(image);
        recentCounts.restoreFrom(image);
        counts.provisionalFinds().restoreFrom(image);
        rebalancer.restore(image.getRebalancer());
        sellOutDetector.restore(image.getSellOut());
        borrows.restoreFrom(image);
        prefetchHolds.restoreFrom(image);
        settlement.restoreFrom(image);
        adjustments.restoreFrom(image);
        demandTokens.restore(image.getDemandTokens());
        checkpoints.restore(image.getCheckpoints());
        rebuilds.restore(image.getRebuilds());
        accounts.indexParkedAccounts();
    }
}
