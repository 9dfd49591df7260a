package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.allocation.Refills;
import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.catalog.FoundLimitPublisher;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.ImportStock;
import com.valmere.escrow.protocol.KeySum;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies what stores learn about their shelves: counts, and goods that are found at a till.
 *
 * <p>An increase comes out of positive unlocated stock first, so that locating an imported item creates nothing. A
 * decrease first cancels negative unlocated stock, so that a loss is not deducted twice. The rest changes the balance.
 */
public record Counts(
        Sessions sessions,
        Catalog catalog,
        StockRecords stockRecords,
        Adjustments adjustments,
        Refills refills,
        FoundLimitPublisher foundLimits,
        WatchedKeys watchedKeys,
        Records records,
        LedgerClock clock) {
    /** Applies a report's changes of the store's record, after its changes of the balance. Returns what a count added to the record. */
    public long applyStockSums(Item item, Session session, KeySum sum) {
        stockRecords.addReportedChange(item, session, sum.stockChange);
        if (sum.isDelivered) {
            markStockedByStore(item);
        }
        long change = sum.isCounted ? sum.countedStock - item.getStock(session) : 0;
        if (sum.isCounted) {
            long balanceChange = beginCount(item, session, change, sum.found - sum.uncountedFound);
            item.addStock(session, change);
            adjustments.applyCount(item, session, balanceChange);
        }
        if (sum.uncountedFound > 0) {
            stockRecords.addBookedFind(item, session, sum.uncountedFound);
            adjustments.cancelFind(item, session, sum.uncountedFound);
        }
        return Math.max(0, change);
    }

    /** Applies each row as a count at its store's merged position, unless that store has counted the item before. */
    public CommandResult.Builder importStock(ImportStock command) {
        List<Item> items = new ArrayList<>(command.getSkusCount());
        for (String sku : command.getSkusList()) {
            Item item = catalog.findItem(sku);
            if (item == null) {
                return Results.of(CommandResult.Status.STATUS_NOT_FOUND).setDetail(sku);
            }
            items.add(item);
        }
        refills.rebalancer().postponeRestockPasses();
        IntSortedSet skippedStores = new IntAVLTreeSet();
        int appliedCount = 0;
        int countedBeforeCount = 0;
        long totalNewStock = 0;
        for (int row = 0; row < items.size(); row++) {
            Session session = sessions.find(command.getStores(row));
            if (session == null || !session.acceptsGrants() || !session.hasStockRecords()) {
                skippedStores.add(command.getStores(row));
            } else if (items.get(row).isCountedBy(session)) {
                countedBeforeCount++;
            } else {
                totalNewStock =
                        Quantities.add(totalNewStock, importRow(items.get(row), session, command.getQuantities(row)));
                appliedCount++;
            }
        }
        records.addImport(FeedEntry.AppliedImport.Subject.SUBJECT_STOCK, appliedCount, totalNewStock);
        return Results.ofImport(appliedCount + countedBeforeCount, appliedCount).addAllSkippedStores(skippedStores);
    }

    /**
     * Returns the new stock. It counts as imported, because a feed entry for each of 65 million rows would be kept
     * permanently.
     */
    private long importRow(Item item, Session session, long quantity) {
        long change = quantity - item.getStock(session);
        long balanceChange = beginCount(item, session, change, 0);
        stockRecords.correctRecord(item, session, change);
        long newStock = Math.max(0, balanceChange);
        item.addImported(newStock);
        item.addBalance(newStock, clock.getElapsedMs());
        adjustments.applyCount(item, session, balanceChange - newStock);
        watchedKeys.touchIfNeeded(item);
        refills.grantOwnGoods(item, session, change);
        return newStock;
    }

    /**
     * Runs the steps of a count that precede the change of the stock record. Returns the count's effect on the balance.
     */
    private long beginCount(Item item, Session session, long change, long unrecordedFound) {
        if (change > 0) {
            markStockedByStore(item);
        }
        refills.rebalancer().markRestocked(item);
        refills.requestPassIfPlanned(item);
        adjustments.dropFindCancellations(item, session);
        stockRecords.finishCount(item, session, unrecordedFound);
        long unlocated = adjustments.getSettledUnlocated(item);
        return change - Math.clamp(unlocated, Math.min(0, change), Math.max(0, change));
    }

    private void markStockedByStore(Item item) {
        refills.rebalancer().markRestocked(item);
        if (!item.hasFlag(Escrow.Flag.STOCKED_BY_STORE)) {
            foundLimits.publishAfter(item, () -> item.setFlag(Escrow.Flag.STOCKED_BY_STORE, true));
        }
    }
}
