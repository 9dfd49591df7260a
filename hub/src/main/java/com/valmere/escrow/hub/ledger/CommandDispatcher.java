package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.session.DeliveryPriority;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.ImportStock;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.wire.Report;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Runs a command through the parts of a {@link Shard}. */
record CommandDispatcher(Shard shard) {
    CommandResult apply(long index, LedgerCommand command) {
        shard.clock.advance(index, command.getTimeMs());
        shard.stock.getUnlocatedHolds().expireHolds();
        // The grants and recalls of a merge or a pass commute. Those of a review answer borrows, and must keep their
        // order.
        shard.sessions.setMustKeepDirectiveOrder(false);
        CommandResult.Builder result = shard.backupCommands
                .findRefusal(command)
                .or(() -> shard.requestResults.findResult(command.getRequestId()))
                .orElseGet(() -> stageOrExecuteCommand(assignStockStamp(command)));
        finishCommand();
        return result.setLedgerIndex(index).build();
    }

    /** A restore may lack the reports that are merged until {@code command} takes effect, so its stamp must not depend on them. */
    private LedgerCommand assignStockStamp(LedgerCommand command) {
        if (!command.hasAdjustItem() && !command.hasImportStock()) {
            return command;
        }
        long stamp = command.hasAdjustItem()
                ? shard.stock.assignAdjustmentStamp(command.getAdjustItem().getSku())
                : shard.stock.assignRowStamp();
        return command.toBuilder().setStockStampMs(stamp).build();
    }

    private CommandResult.Builder stageOrExecuteCommand(LedgerCommand command) {
        return shard.stagedCommands.mustStage(command)
                ? shard.stagedCommands.stageCommand(command)
                : executeCommand(command);
    }

    /** Runs a command that was staged, with the same effect as if it were the only one at this index. */
    CommandResult.Builder executeStagedCommand(LedgerCommand command) {
        shard.clock.setRequestTimeMs(command.getTimeMs());
        CommandResult.Builder result = executeCommand(command);
        shard.clock.setRequestTimeMs(shard.clock.getWallTimeMs());
        finishCommand();
        shard.sessions.setMustKeepDirectiveOrder(false);
        return result;
    }

    /** Returns whether the shard reads {@code report} at all. It would misread the sums of a later version. */
    boolean isCurrent(Report report) {
        return !shard.backup.isSuperseded()
                && report.getFormatVersion() <= FormatVersion.CURRENT
                && report.getIncarnation() == shard.restores.getIncarnation();
    }

    private CommandResult.Builder executeCommand(LedgerCommand command) {
        shard.sessions.setDeliveryPriority(getDeliveryPriority(command));
        CommandResult.Builder result = dispatchCommand(command);
        CommandResult.Status status = result.getStatus();
        if (command.getRequestId() != 0
                && (status == CommandResult.Status.STATUS_OK || status == CommandResult.Status.STATUS_CREATED)) {
            shard.requestResults.addResult(command.getRequestId(), result);
        }
        return result;
    }

    private void finishCommand() {
        shard.sessions.setDeliveryPriority(DeliveryPriority.PROMPT);
        shard.sessions.setMustKeepDirectiveOrder(true);
        shard.reviews.reviewTouchedKeys();
        shard.sessions.finishCommand();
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
            case MERGE_REPORT -> mergeReport(command.getMergeReport());
            case TICK -> shard.reviews.applyTick();
            case EXPIRE_SESSION -> shard.sessionCommands.expireSession(command.getExpireSession());
            case ALLOW_RECLAIM -> shard.sessionCommands.allowReclaim(command.getAllowReclaim());
            case OPEN_STORE ->
                shard.sessionCommands.openStore(command.getOpenStore().getStore());
            case RETIRE_STORE -> shard.sessionCommands.retireStore(command.getRetireStore());
            case FENCE_STORE -> shard.sessionCommands.fenceStore(command.getFenceStore());
            case REBUILD_STORE -> shard.rebuilds.rebuildStore(command.getRebuildStore());
            case CREATE_LOST_ITEMS -> shard.resets.createLostItems(command.getCreateLostItems());
            case STAGE_SALVAGE -> shard.rebuilds.stageSalvage(command.getStageSalvage());
            case BOOK_GAPS -> shard.rebuilds.recordGapAdjustments(command.getBookGaps());
            case CONFIGURE_BACKUP -> shard.backupCommands.configureBackup(command.getConfigureBackup());
            case CONFIRM_BACKUP -> shard.backupCommands.confirmBackup(command.getConfirmBackup());
            case EXECUTE_STAGED -> shard.backupCommands.executeStaged(command.getExecuteStaged());
            case MARK_BACKUP_STALLED -> shard.backupCommands.markStalled(command.getMarkBackupStalled());
            case COMPARE_REPOSITORY_CHANGE ->
                shard.backupCommands.compareRepositoryChange(command.getCompareRepositoryChange());
            case MARK_SUPERSEDED -> shard.backupCommands.markSuperseded();
            case BEGIN_INCARNATION -> shard.backupCommands.beginIncarnation(command.getBeginIncarnation());
            case FINISH_RESTORE -> shard.backupCommands.finishRestore();
            case ADD_CHECKPOINT_PART -> shard.checkpoints.addPart(command.getAddCheckpointPart());
            case IMPORT_ITEMS -> shard.itemCommands.importItems(command.getImportItems(), command.getFencingToken());
            case IMPORT_DEMAND -> shard.itemCommands.importDemand(command.getImportDemand(), command.getFencingToken());
            case PUT_ITEM -> shard.itemCommands.putItem(command.getPutItem(), command.getFencingToken());
            case IMPORT_STOCK -> importStock(command.getImportStock(), command.getStockStampMs());
            case IMPORT_ACCOUNTS -> shard.accounts.importAccounts(command.getImportAccounts());
            case ADJUST_ITEM -> shard.stock.adjustItem(command.getAdjustItem(), command.getStockStampMs());
            case HOLD_UNLOCATED -> shard.stock.getUnlocatedHolds().holdUnits(command.getHoldUnlocated());
            case CLAIM_SKUS ->
                Results.ofOk()
                        .addAllClaimedSkus(command.getClaimSkus().getSkusList().stream()
                                .map(shard.catalog::claimSku)
                                .toList());
            case ISSUE_FENCING_TOKEN -> Results.ofOk();
            case UPDATE_ACTION -> shard.backupCommands.updateAction(command.getUpdateAction());
            case LOAD_CHARGES -> {
                shard.records.actions.getOpenActions().loadCharges(command.getLoadCharges());
                yield Results.ofOk();
            }
            case UPDATE_SETTINGS -> updateSettings(command);
            // Skipping a newer release's command would make this replica diverge.
            case KIND_NOT_SET -> throw new IllegalStateException("unknown ledger command; upgrade this node");
        };
    }

    private CommandResult.Builder mergeReport(Report report) {
        shard.backupCommands.recordRollback(report);
        if (!isCurrent(report)) {
            return Results.ofOk();
        }
        shard.divergences.recordDivergence(report);
        return report.hasReset()
                ? shard.backupCommands.applyReset(report)
                : shard.blockedSales.observeMerge(report, shard.reportMerger::merge);
    }

    private static ImportStock removeRows(ImportStock command, List<Integer> stores) {
        if (stores.isEmpty()) {
            return command;
        }
        ImportStock.Builder rest = command.toBuilder().clearStores().clearSkus().clearQuantities();
        for (int row = 0; row < command.getStoresCount(); row++) {
            if (!stores.contains(command.getStores(row))) {
                rest.addStores(command.getStores(row))
                        .addSkus(command.getSkus(row))
                        .addQuantities(command.getQuantities(row));
            }
        }
        return rest.build();
    }

    /** The import's answer waits for each store's report of its rows, so those must not be routine. */
    private CommandResult.Builder importStock(ImportStock command, long stamp) {
        List<Integer> skippedStores = command.getStoresList().stream()
                .distinct()
                .filter(store -> shard.rebuilds.awaitsRestartWithOrders(shard.sessions.find(store)))
                .toList();
        CommandResult.Builder result = shard.stock
                .importStock(removeRows(command, skippedStores), stamp, shard.rebuilds::awaitsFinalReport)
                .addAllSkippedStores(skippedStores);
        command.getStoresList().stream()
                .distinct()
                .map(shard.sessions::find)
                .filter(Objects::nonNull)
                .forEach(shard.sessions::requestAcknowledgement);
        return result;
    }

    private CommandResult.Builder updateSettings(LedgerCommand command) {
        long oldFoundLimit = shard.settings.getFoundLimit();
        boolean hadForbiddenOversell = shard.settings.forbidsOversell();
        shard.settings.update(command.getUpdateSettings(), command.getFencingToken());
        shard.watchedKeys.getAll().forEach(shard.reviews::touchKey);
        boolean haveOversellLimitsChanged = shard.settings.forbidsOversell() != hadForbiddenOversell;
        if (haveOversellLimitsChanged || shard.settings.getFoundLimit() != oldFoundLimit) {
            shard.foundLimits.publishRange(0, shard.table.getItemCount());
        }
        if (haveOversellLimitsChanged) {
            IntStream.range(0, shard.table.getItemCount())
                    .mapToObj(shard.table::getItem)
                    .filter(Item::mayHaveStandby)
                    .forEach(shard.rebalancer::requestPass);
        }
        return Results.ofOk();
    }
}
