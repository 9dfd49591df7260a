package com.valmere.escrow.hub.ledger.catalog;

import com.valmere.escrow.hub.ledger.allocation.Refills;
import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.ImportDemand;
import com.valmere.escrow.hub.wire.ImportItems;
import com.valmere.escrow.hub.wire.ItemLabel;
import com.valmere.escrow.hub.wire.PutItem;
import com.valmere.escrow.hub.wire.Unit;
import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.protocol.wire.BlockVersion;
import java.util.function.ObjLongConsumer;

/**
 * The commands that create and edit items.
 *
 * @param productImporter adds the stock of a product row to an item that exists
 */
public record ItemCommands(
        EscrowTable table,
        Catalog catalog,
        Sessions sessions,
        Refills refills,
        FoundLimitPublisher foundLimits,
        WatchedKeys watchedKeys,
        Records records,
        DemandTokens demandTokens,

        LedgerClock clock,
        Restores restores,
        ObjLongConsumer<Item> productImporter) {

    /** Applies the row of an item that is new, or has had neither a row nor a quantity. Takes at most the name from others. */
    public CommandResult.Builder importItems(ImportItems command, long fencingToken) {
        // A row with another unit is skipped: a refusal would leave the import's other commands applied.
        int firstNewIndex = table.getItemCount();
        int appliedCount = 0;
        int updatedCount = 0;
        int differingCount = 0;
        long totalStock = 0;
        Fingerprint rowHash = new Fingerprint();
        boolean updatesNames = command.getUpdatesNames();
        for (ImportItems.Row row : command.getRowsList()) {
            Item item = catalog.findItem(row.getSku());
            if (item == null) {
                item = catalog.addItem(ItemLabel.newBuilder()
                        .setSku(row.getSku())
                        .setName(row.getName())
                        .setUnit(row.getUnit())
                        .build());
            } else if (!acceptsImportRow(item) || !canTakeUnit(item, row.getUnit())) {

                updatedCount += updatesNames && updateName(item, row, fencingToken) ? 1 : 0;
                differingCount += differsFromRow(item, row) ? 1 : 0;
                continue;
            } else {
                completeLabel(item, row);
                if (updatesNames) {
                    updateName(item, row, fencingToken);
                }
            }
            addImportedStock(item, row.getStock(), item.getIndex() >= firstNewIndex);
            appliedCount++;
            rowHash.addText(row.getSku()).addLong(row.getStock());
            totalStock = Quantities.add(totalStock, row.getStock());
        }
        catalog.publishItems(firstNewIndex);
        records.addImport(
                FeedEntry.AppliedImport.Subject.SUBJECT_PRODUCTS, appliedCount, totalStock, rowHash.getValue());
        return Results.ofImport(command.getRowsCount() - updatedCount, appliedCount)
                .setUpdatedCount(updatedCount)
                .setDifferingCount(differingCount);
    }

    /**
     * The row's stock would count twice for an item that has quantities, and its unit would change their meaning. But those of an item
     * that a store has brought back after a lossy restore have followed its lost row.
     */
    private boolean acceptsImportRow(Item item) {
        boolean isRecovered = restores.awaitsFinishRestore() && item.getIndex() >= restores.getCatalogSize();
        return !item.hasFlag(Escrow.Flag.IMPORTED) && (isRecovered || !item.hasRecordedQuantities());
    }

    /** Returns whether the name changed. It does not if the row has none, or if a later request has written it. */
    private boolean updateName(Item item, ImportItems.Row row, long fencingToken) {
        ItemLabel label = catalog.getLabel(item);
        if (row.getName().isEmpty() || fencingToken < label.getNameToken()) {
            return false;
        }
        boolean isChanged = !label.getName().equals(row.getName());
        catalog.setLabel(
                item,
                label.toBuilder()
                        .setName(row.getName())
                        .setNameToken(fencingToken)
                        .setVersion(label.getVersion() + (isChanged ? 1 : 0))
                        .build());
        return isChanged;
    }

    private boolean differsFromRow(Item item, ImportItems.Row row) {
        ItemLabel label = catalog.getLabel(item);
        return (!row.getName().isEmpty() && !label.getName().equals(row.getName()))
                || label.getUnit() != row.getUnit()
                || (row.getStock() != 0 && item.getImported() != row.getStock());
    }

    private void addImportedStock(Item item, long stock, boolean isNew) {
        if (isNew) {
            item.addBalance(stock, clock.getElapsedMs());
            item.getSums().addProductImport(stock);
            item.setImported(stock);
            return;
        }
        productImporter.accept(item, stock);
        refills.allocateByPolicy(item);
        watchedKeys.touchIfNeeded(item);
    }

    private boolean canTakeUnit(Item item, Unit unit) {
        ItemLabel label = catalog.getLabel(item);
        return label.getUnit() == unit || label.getIsUnitDefault();
    }

    /** Fills in what the request that created the item left out. */
    private void completeLabel(Item item, ImportItems.Row row) {
        ItemLabel label = catalog.getLabel(item);
        ItemLabel completed = label.toBuilder()
                .setName(label.getName().isEmpty() ? row.getName() : label.getName())
                .setUnit(row.getUnit())
                .clearIsUnitDefault()
                .build();
        foundLimits.publishAfter(item, () -> catalog.setLabel(item, completed));
    }

    public CommandResult.Builder importDemand(ImportDemand command, long fencingToken) {
        if (demandTokens.isExpired(fencingToken)) {
            return Results.of(CommandResult.Status.STATUS_TOKEN_EXPIRED);
        }
        int appliedCount = 0;
        // Targets depend on an item's total demand, so every rate is set before any slice is refilled.
        for (boolean isRefillPass : new boolean[] {false, true}) {
            for (int row = 0; row < command.getStoresCount(); row++) {
                Item item = catalog.findItem(command.getSkus(row));
                Session session = sessions.find(command.getStores(row));
                if (item == null || session == null) {
                    continue;
                }
                if (isRefillPass) {
                    refills.refillSlice(item, session);
                    appliedCount++;
                } else if (demandTokens.claimRow(item.getIndex(), session.getStore(), fencingToken)) {
                    item.getDemand().setDailyRate(session, command.getUnitsPerDay(row), clock.getElapsedMs());
                }
            }
        }
        demandTokens.forgetOldestRows();
        return Results.ofImport(command.getStoresCount(), appliedCount);
    }

    public CommandResult.Builder putItem(PutItem command, long fencingToken) {
        Item item = catalog.findItem(command.getSku());
        if (command.hasExpectedVersion()
                && (item == null || catalog.getLabel(item).getVersion() != command.getExpectedVersion())) {
            return Results.of(CommandResult.Status.STATUS_VERSION_MISMATCH);
        }
        boolean isNew = item == null;
        if (item == null) {
            item = catalog.addItem(ItemLabel.newBuilder()
                    .setSku(command.getSku())
                    .setUnit(command.getUnit())
                    .setIsUnitDefault(true)
                    .build());
            catalog.publishItems(item.getIndex());
        } else if (command.hasUnit()
                && command.getUnit() != catalog.getLabel(item).getUnit()) {
            if (!acceptsImportRow(item) || !canTakeUnit(item, command.getUnit())) {
                return Results.ofConflict("unit cannot change, because every recorded quantity is in that unit");
            }
            // The request that created the item named no unit.
            Item unitlessItem = item;
            ItemLabel label = catalog.getLabel(item).toBuilder()
                    .setUnit(command.getUnit())
                    .build();
            foundLimits.publishAfter(item, () -> catalog.setLabel(unitlessItem, label));
        }
        updateFields(item, command, fencingToken);
        watchedKeys.touchIfNeeded(item);
        return Results.of(isNew ? CommandResult.Status.STATUS_CREATED : CommandResult.Status.STATUS_OK);
    }

    /** Skips each field that a later request has written, even if that request left its value unchanged. */
    private void updateFields(Item item, PutItem command, long fencingToken) {
        ItemLabel.Builder label = catalog.getLabel(item).toBuilder();
        if (command.hasUnit()) {
            label.clearIsUnitDefault();
        }
        if (command.hasName() && fencingToken >= label.getNameToken()) {
            label.setNameToken(fencingToken).setName(command.getName());
        }
        if (command.hasOversellLimit() && fencingToken >= label.getOversellLimitToken()) {
            label.setOversellLimitToken(fencingToken);
            long limit = Math.clamp(command.getOversellLimit(), Item.DEFAULT_OVERSELL_LIMIT, Quantities.LIMIT);
            foundLimits.publishAfter(item, () -> item.setOversellLimit(limit));
            if (item.mayHaveStandby()) {
                watchedKeys.markForReview(item);
            }
        }
        if (command.hasBlocked() && fencingToken >= label.getBlockedToken()) {
            label.setBlockedToken(fencingToken);
            long stamp = catalog.advanceBlockStamp(clock.getRequestTimeMs());
            if (!command.getBlocked()) {
                label.setUnblockVersion(BlockVersion.newBuilder()
                        .setIncarnation(restores.getIncarnation())
                        .setStamp(stamp));
            }
            boolean isUnblocking = item.hasFlag(Escrow.Flag.BLOCKED) && !command.getBlocked();
            if (isUnblocking) {
                catalog.recordMissedBlock(item);
            }
            catalog.setBlocked(item, command.getBlocked());
            if (isUnblocking) {
                // Passes skip a blocked item.
                refills.requestPassIfPlanned(item);
            }
        }
        catalog.setLabel(item, label.setVersion(label.getVersion() + 1).build());
    }
}
