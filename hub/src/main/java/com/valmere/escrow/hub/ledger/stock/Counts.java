package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.allocation.Refills;
import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.catalog.FoundLimitPublisher;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.common.Settings;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.ImportStock;
import com.valmere.escrow.hub.wire.RecentCount;
import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.wire.StockObservation;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies what stores learn about their shelves: counts, and goods that are found at a till.
 *
 * <p>An increase comes out of positive unlocated stock first, so that locating an imported item creates nothing. A
 * decrease first cancels negative unlocated stock, so that a loss is not deducted twice. The rest changes the balance.
 * Each count and find is evaluated against the record and the balance at its position in the store's log, so its effect
 * does not depend on how the log is split into reports.
 */
public record Counts(
        Sessions sessions,
        Catalog catalog,
        StockRecords stockRecords,
        Adjustments adjustments,
        Refills refills,
        FoundLimitPublisher foundLimits,
        WatchedKeys watchedKeys,
        RecentCounts recentCounts,
        Records records,
        Settings settings,
        LedgerClock clock) {
    /**
     * Applies a report's changes of the store's record, after its changes of the balance. Returns what counts added to
     * the record.
     *
     * @param debits receives the key and the quantity of each decrease that may have caused an overrun
     */
    public long applyStockSums(Item item, Session session, KeySum sum, boolean isBacklog, LongList debits) {
        if (!settings.isAtLeast(FormatVersion.V3)) {
            return applyVersion2Sums(item, session, sum);
        }
        long stockWithoutCounts = item.addStock(session, sum.stockChange);
        if (sum.isDelivered) {
            markStockedByStore(item);
            recentCounts.confirmStocking(item);
        }
        long oldUnlocated = sum.isCounted ? adjustments.getSettledUnlocated(item) : 0;
        long released = sum.released;
        for (StockObservation observation : sum.listObservations()) {
            long laterChange = sum.stockChange - observation.getPriorStockChange();
            if (!observation.getIsCount()) {
                applyFind(item, session, observation.getQuantity(), laterChange);
                continue;
            }
            long balanceChange = applyCountToRecord(item, session, observation, laterChange);
            long debit =
                    isBacklog && balanceChange < 0 ? getImmediateDecrease(item, session, -balanceChange, released) : 0;
            if (debit > 0) {
                adjustments.applyCountDecreaseNow(item, session, debit, computeCountId(observation, 0));
                released = Math.max(0, released - debit);
                debits.add(item.getKey());
                debits.add(debit);
            }
            adjustments.applyCount(
                    item, session, balanceChange + debit, computeCountId(observation, debit > 0 ? 1 : 0));
        }
        long uncoveredDecrease = isBacklog ? adjustments.applyUncoveredCountDecreases(item, session) : 0;
        if (uncoveredDecrease > 0) {
            debits.add(item.getKey());
            debits.add(uncoveredDecrease);
        }
        adjustments.listNegativeRecordsIfLocated(item, oldUnlocated);
        long stock = item.getStock(session);
        if (stock < 0) {
            stockRecords.listIfNegative(item, session, adjustments.getSettledUnlocated(item));
        }
        return Math.max(0, stock - stockWithoutCounts);
    }

    /**
     * Identifies the count among its store's by what both a report and the archive say of it. Returns 0 if its time is
     * unknown, or if it is a salvage's replay, whose effect adds to that of the original count.
     *
     * @param partIndex 1 for the rest of a decrease of which a part was applied at once, and otherwise 0
     */
    private static long computeCountId(StockObservation count, int partIndex) {
        return count.getRecordedAtMs() == 0 || count.getReplayedSinceMs() != 0
                ? 0
                : new Fingerprint()
                        .addLong(count.getKey())
                        .addLong(count.getRecordedAtMs())
                        .addLong(count.getQuantity())
                        .addLong(partIndex)
                        .getValue();
    }

    /** Cancels the found units that the ledger included before the {@code laterChange} of the record, and keeps the rest. */
    private void applyFind(Item item, Session session, long quantity, long laterChange) {
        long record = item.getStock(session) - laterChange - adjustments.getPendingCancellation(item, session);
        // A negative record has used up as many unlocated units, by sales or by cancelled finds.
        long otherNegativeRecords = item.getNegativeStock() - Math.min(0, item.getStock(session));
        long unusedUnlocated =
                Quantities.add(adjustments.getSettledUnlocated(item), otherNegativeRecords + Math.min(0, record));
        long accounted = Quantities.add(Math.max(0, record), Math.max(0, unusedUnlocated));
        long balance = adjustments.getSettledBalance(item, session) - laterChange;
        long cancelled = Math.clamp(Math.min(accounted, balance), 0, quantity);
        stockRecords.addBookedFind(item, session, quantity);
        stockRecords.addKeptFind(item, session, quantity - cancelled);
        adjustments.cancelAccountedFind(item, session, cancelled);
    }

    /**
     * Sets the record to the count plus its {@code laterChange}. Returns the change of the balance, which includes the
     * store's pending cancellations of finds.
     */
    private long applyCountToRecord(Item item, Session session, StockObservation count, long laterChange) {
        long cancellation = adjustments.getPendingCancellation(item, session);
        long record = Quantities.add(item.getStock(session) - laterChange, -cancellation);
        long balance = adjustments.getSettledBalance(item, session) - laterChange;
        RecentCount corrected = recentCounts.takeCorrectedCount(item, session, record, count.getRecordedAtMs());
        long recordChange = Quantities.add(count.getQuantity(), -record);
        boolean isReplay = count.getReplayedSinceMs() != 0;
        CountEffects effects = new CountEffects(records.file);
        if (isReplay) {
            corrected = effects.sumReversedEffects(
                    session.getStore(), item.getIndex(), count.getReplayedSinceMs(), recordChange);
        }
        // A correction first undoes the corrected count's change of the balance, and then that of unlocated stock.
        long undone = clampTowardZero(-recordChange, corrected.getRecordChange());
        long undoneInBalance = clampTowardZero(undone, corrected.getBalanceChange());
        long unlocated = Quantities.add(adjustments.getSettledUnlocated(item), undone - undoneInBalance);
        // Other stores' counts may have changed the balance only because the corrected count had used that stock.
        long revised = isReplay
                ? 0
                : recentCounts.reviseLaterCounts(item, session, clampTowardZero(unlocated, undone - undoneInBalance));
        long newChange = getBalanceChange(recordChange + undone, unlocated - revised, record, balance);
        long balanceChange = Math.max(newChange - undoneInBalance - revised, -Math.max(0, balance));
        RecentCount effect = createCount(item, session, count.getQuantity(), recordChange, balanceChange)
                .setRecordedAtMs(count.getRecordedAtMs())
                .setIsReplay(isReplay)
                .build();
        effects.addEffect(effect);
        long netBalanceChange = Quantities.add(corrected.getBalanceChange(), balanceChange + revised);
        // Locating units, counting an empty shelf, or undoing a loss does not stock a flash sale's item.
        boolean stocksItem = balanceChange > 0 && netBalanceChange > 0 && count.getQuantity() > 0;
        if (!isReplay) {
            recentCounts.addCount(effect.toBuilder()
                    .setRecordChange(Quantities.add(corrected.getRecordChange(), recordChange))
                    .setBalanceChange(netBalanceChange)
                    .setIsCorrection(corrected.getRecordChange() != 0)
                    .setEndsLaunch(stocksItem && item.isLaunch())
                    .build());
        } else if (stocksItem) {
            recentCounts.confirmStocking(item);
        }
        beginCount(item, session, stocksItem, 0);
        if (undone > 0 && !isReplay && recentCounts.isStockingUndone(item)) {
            foundLimits.publishAfter(item, () -> item.setFlag(Escrow.Flag.STOCKED_BY_STORE, false));
        }
        item.addStock(session, recordChange - cancellation);
        return Quantities.add(balanceChange, -cancellation);
    }

    /**
     * Returns a partitioned store's {@code decrease} if it must not wait, and else 0, so that a count has one feed entry. A waiting removal stops at a balance
     * of zero, which would hide the overrun of the store's later sales.
     */
    private long getImmediateDecrease(Item item, Session session, long decrease, long released) {
        return decrease > adjustments.getSettledBalance(item, session) || decrease <= released ? decrease : 0;
    }

    /** Evaluates only the last count and the finds after it, at the end of the report. */
    private long applyVersion2Sums(Item item, Session session, KeySum sum) {
        stockRecords.addReportedChange(item, session, sum.stockChange);
        if (sum.isDelivered) {
            markStockedByStore(item);
        }
        long change = sum.isCounted ? sum.countedStock - item.getStock(session) : 0;
        if (sum.isCounted) {
            beginCount(item, session, change > 0, sum.found - sum.uncountedFound);
            long balanceChange = getBalanceChange(change, adjustments.getSettledUnlocated(item));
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
            if (session != null && clearsRetiredRecord(session, command.getQuantities(row))) {
                totalNewStock = Quantities.add(totalNewStock, importRow(items.get(row), session, 0));
                appliedCount++;
            } else if (session == null || !acceptsImport(session)) {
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

    /** A row that waited for a partitioned store would overwrite what that store has received and sold meanwhile. */
    private boolean acceptsImport(Session session) {
        if (!settings.isAtLeast(FormatVersion.V3)) {
            return session.acceptsGrants() && session.hasStockRecords();
        }
        // A store that has never connected gets all its records with its first reply.
        return !session.isRetiring() && (session.hasStockRecords() || session.getEpoch() == 0);
    }

    /** A retired store cannot count, so only an import can clear its records. */
    private boolean clearsRetiredRecord(Session session, long quantity) {
        return settings.isAtLeast(FormatVersion.V3) && session.isRetired() && quantity == 0;
    }

    /**
     * Returns the new stock. It counts as imported, because a feed entry for each of 65 million rows would be kept
     * permanently.
     */
    private long importRow(Item item, Session session, long quantity) {
        long record = item.getStock(session);
        long change = quantity - record;
        long oldUnlocated = adjustments.getSettledUnlocated(item);
        long balanceChange = getBalanceChange(change, oldUnlocated);
        boolean stocksItem = change > 0;
        if (settings.isAtLeast(FormatVersion.V3)) {
            long balance = adjustments.getSettledBalance(item, session);
            balanceChange = getBalanceChange(change, oldUnlocated, record, balance);
            stocksItem = balanceChange > 0 && quantity > 0;
            long appliedChange = Math.max(balanceChange, -Math.max(0, balance));
            recentCounts.addCount(createCount(item, session, quantity, change, appliedChange)
                    .setRecordedAtMs(clock.getWallTimeMs())
                    .build());
        }
        beginCount(item, session, stocksItem, 0);
        stockRecords.correctRecord(item, session, change);
        long newStock = Math.max(0, balanceChange);
        item.addImported(newStock);
        item.addBalance(newStock, clock.getElapsedMs());
        adjustments.applyCount(item, session, balanceChange - newStock);
        adjustments.listNegativeRecordsIfLocated(item, oldUnlocated);
        watchedKeys.touchIfNeeded(item);
        if (session.acceptsGrants()) {
            refills.grantOwnGoods(item, session, change);
        } else if (quantity > 0) {
            // The store's next fence cancels this empty grant, and so refills the slice.
            session.getDirectives().addStandbyGrant(item.getKey(), 0);
        }
        return newStock;
    }

    /** Runs the steps of a count that precede the change of the stock record. */
    private void beginCount(Item item, Session session, boolean stocksItem, long unrecordedFound) {
        if (stocksItem) {
            markStockedByStore(item);
        }
        refills.rebalancer().markRestocked(item);
        refills.requestPassIfPlanned(item);
        adjustments.dropFindCancellations(item, session);
        stockRecords.finishCount(item, session, unrecordedFound);
    }

    /** Returns the part of a count's {@code change} of the record that {@code unlocated} does not absorb. */
    private static long getBalanceChange(long change, long unlocated) {
        return change - clampTowardZero(unlocated, change);
    }

    /**
     * Also leaves out what would repay the debt of a negative {@code balance} only by raising a negative {@code record} to
     * 0. An empty shelf shows no new goods, so those units become negative unlocated stock.
     */
    private static long getBalanceChange(long change, long unlocated, long record, long balance) {
        long gainUpToZero = getBalanceChange(Math.clamp(-record, 0, Math.max(0, change)), unlocated);
        long debtInRecords = Math.min(0, unlocated) - balance;
        return getBalanceChange(change, unlocated) - Math.clamp(debtInRecords, 0, gainUpToZero);
    }

    private static RecentCount.Builder createCount(
            Item item, Session session, long stock, long recordChange, long balanceChange) {
        return RecentCount.newBuilder()
                .setStore(session.getStore())
                .setItemIndex(item.getIndex())
                .setStock(stock)
                .setRecordChange(recordChange)
                .setBalanceChange(balanceChange);
    }

    /** Clamps {@code value} to the range between 0 and {@code bound}, which may be negative. */
    static long clampTowardZero(long value, long bound) {
        return Math.clamp(value, Math.min(0, bound), Math.max(0, bound));
    }

    private void markStockedByStore(Item item) {
        refills.rebalancer().markRestocked(item);
        if (!item.hasFlag(Escrow.Flag.STOCKED_BY_STORE)) {
            foundLimits.publishAfter(item, () -> item.setFlag(Escrow.Flag.STOCKED_BY_STORE, true));
        }
    }
}
