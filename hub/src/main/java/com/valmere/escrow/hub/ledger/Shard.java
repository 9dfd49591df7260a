package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.records.RecordFile;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.RecordRestore;
import com.valmere.escrow.protocol.wire.Report;

/** One shard's replicated state: its parts, and the order in which a command runs through them. */
final class Shard {
    final LedgerClock clock = new LedgerClock();
    final Settings settings = new Settings();
    final WorkCounts workCounts = new WorkCounts();
    final Sessions sessions = new Sessions(clock);
    final Restores restores = new Restores(sessions, clock);
    final Checkpoints checkpoints = new Checkpoints();
    final EscrowTable table;
    final WatchedKeys watchedKeys;
    final Records records;
    final Catalog catalog;
    final Accounts accounts;
    final ReportMerger reportMerger;
    final Divergences divergences;
    final Rebuilds rebuilds;

    private final DemandTokens demandTokens = new DemandTokens();
    private final SoldOutMarkers soldOutMarkers;
    private final Borrows borrows;
    private final Settlement settlement;
    private final Adjustments adjustments;
    private final BlockedSales blockedSales;
    private final ItemCommands itemCommands;
    private final SessionCommands sessionCommands;

    Shard(int shard, int shardCount, RecordFile recordFile) {
        table = new EscrowTable(shard, shardCount);
        watchedKeys = new WatchedKeys(table);
        records = new Records(recordFile, new RecordIds(shard, shardCount), sessions, restores, clock, settings);
        AllocationPolicy policy = new AllocationPolicy(sessions, clock, shardCount);
        Grants grants = new Grants(sessions, policy, clock, settings, workCounts);
        catalog = new Catalog(table, sessions, grants, policy);
        accounts = new Accounts(table, sessions, grants, watchedKeys, records, restores, clock, settings);
        soldOutMarkers = new SoldOutMarkers(sessions, grants);
        borrows = new Borrows(sessions, grants, policy, soldOutMarkers, clock);
        settlement = new Settlement(table, sessions, grants, catalog, records);
        adjustments = new Adjustments(catalog, grants, watchedKeys, records, clock);
        itemCommands = new ItemCommands(table, catalog, sessions, grants, watchedKeys, records, demandTokens, clock);
        sessionCommands = new SessionCommands(table, sessions, catalog, watchedKeys, clock);
        reportMerger = new ReportMerger(
                table,
                sessions,
                sessionCommands,
                accounts,
                grants,
                borrows,
                settlement,
                watchedKeys,
                records,
                new StoreQuotas(table, settings),
                clock,
                workCounts);
        blockedSales = new BlockedSales(sessions, catalog, records);
        divergences = new Divergences(sessions, clock);
        rebuilds = new Rebuilds(sessions, divergences, reportMerger, clock);
    }

    CommandResult apply(long index, LedgerCommand command) {
        clock.advance(index, command.getTimeMs());
        settings.raiseFormatVersion(command.getFormatVersion());
        CommandResult.Builder result = dispatchCommand(command);
        watchedKeys.reviewTouched(this::reviewKey);
        sessions.finishCommand();
        return result.setLedgerIndex(index).build();
    }

    boolean needsTick() {
        return !borrows.getKeys().isEmpty() || !adjustments.getWaitingKeys().isEmpty();
    }

    private CommandResult.Builder dispatchCommand(LedgerCommand command) {
        return switch (command.getKindCase()) {
            case MERGE_REPORT -> {
                divergences.recordDivergence(command.getMergeReport());
                yield mergeReport(command.getMergeReport());
            }
            case EXPIRE_SESSION -> sessionCommands.expireSession(command.getExpireSession());
            case ALLOW_RECLAIM -> sessionCommands.allowReclaim(command.getAllowReclaim());
            case OPEN_STORE -> sessionCommands.openStore(command.getOpenStore().getStore());
            case RETIRE_STORE -> sessionCommands.retireStore(command.getRetireStore(), settings.isVersion1());
            case RECORD_RESTORE -> recordRestore(command.getRecordRestore());
            case REBUILD_STORE -> rebuilds.rebuildStore(command.getRebuildStore());
            case FENCE_STORE -> sessionCommands.fenceStore(command.getFenceStore());
            case BOOK_GAPS -> rebuilds.bookGaps(command.getBookGaps());
            case ADD_CHECKPOINT_PART -> checkpoints.addPart(command.getAddCheckpointPart());
            case IMPORT_ITEMS -> itemCommands.importItems(command.getImportItems());
            case IMPORT_DEMAND -> itemCommands.importDemand(command.getImportDemand(), command.getFencingToken());
            case PUT_ITEM -> itemCommands.putItem(command.getPutItem(), command.getFencingToken());
            case ISSUE_FENCING_TOKEN -> Results.ofOk();
            case IMPORT_ACCOUNTS -> accounts.importAccounts(command.getImportAccounts());
            case ADJUST_ITEM -> adjustments.adjustItem(command.getAdjustItem());
            case UPDATE_ACTION -> records.actions.updateAction(command.getUpdateAction());
            case UPDATE_SETTINGS -> {
                settings.update(command.getUpdateSettings(), command.getFencingToken());
                watchedKeys.getAll().forEach(this::touchKey);
                yield Results.ofOk();
            }
            case TICK -> {
                clock.countTick();
                borrows.getKeys().forEach(this::touchKey);
                adjustments.getWaitingKeys().forEach(this::touchKey);
                yield Results.ofOk();
            }
            // Skipping a newer release's command would make this replica diverge.
            case IMPORT_STOCK, KIND_NOT_SET ->
                throw new IllegalStateException("unknown ledger command; upgrade this node");
        };
    }

    private CommandResult.Builder mergeReport(Report report) {
        CommandResult.Builder result = settings.isVersion1()
                ? reportMerger.merge(report)
                : blockedSales.observeMerge(report, reportMerger::merge);
        restores.finishReplayIfLive(report.getStore());
        return result;
    }

    private CommandResult.Builder recordRestore(RecordRestore command) {
        if (!restores.isRecorded(command.getTrustedAtMs())) {
            restores.recordRestore(records.actions.getNextId());
            records.actions.reviseBackedUpActions();
            sessions.getAll().stream().filter(Session::isLive).forEach(sessionCommands::expireSession);
        }
        return Results.ofOk();
    }

    /** Advances everything that waits on a key, and returns whether the key must stay watched. */
    private boolean reviewKey(Escrow escrow) {
        long key = escrow.getKey();
        settlement.settleClaims(escrow);
        adjustments.advanceRemovals(escrow);
        boolean hasRemoval = adjustments.getWaitingKeys().contains(key);
        soldOutMarkers.liftIfObtainable(escrow);
        borrows.serveBorrowers(escrow, !hasRemoval);
        return hasRemoval
                || escrow.isOvercommitted()
                || settlement.hasClaims(key)
                || soldOutMarkers.contains(key)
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
        sessions.saveTo(image);
        restores.saveTo(image);
        catalog.saveTo(image);
        watchedKeys.saveTo(image);
        records.saveTo(image);
        soldOutMarkers.saveTo(image);
        borrows.saveTo(image);
        settlement.saveTo(image);
        adjustments.saveTo(image);
        return image.setDemandTokens(demandTokens.toImage())
                .setRebuilds(rebuilds.getImage())
                .setCheckpoints(checkpoints.getImage())
                .build();
    }

    /** Restores a new shard, after its table. */
    void restoreFrom(LedgerImage image) {
        clock.restore(image.getClock());
        settings.restoreFrom(image);
        workCounts.restoreFrom(image);
        sessions.restoreFrom(image);
        restores.restoreFrom(image);
        catalog.restoreFrom(image);
        watchedKeys.restoreFrom(image);
        records.restoreFrom(image);
        soldOutMarkers.restoreFrom(image);
        borrows.restoreFrom(image);
        settlement.restoreFrom(image);
        adjustments.restoreFrom(image);
        demandTokens.restore(image.getDemandTokens());
        checkpoints.restore(image.getCheckpoints());
        rebuilds.restore(image.getRebuilds());
        accounts.indexParkedAccounts();
    }
}
