package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.ledger.table.RowBatch;
import com.valmere.escrow.hub.wire.ClearedRecord;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.FoundStockImage;
import com.valmere.escrow.hub.wire.ImportStock;
import com.valmere.escrow.hub.wire.StockImage;
import com.valmere.escrow.hub.wire.StoredDifference;
import com.valmere.escrow.protocol.wire.CountDifference;
import com.valmere.escrow.protocol.wire.Directive;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Applies the rows of a stock import. A row is its store's first count of the item, so the store logs it, and the shard merges
 * its difference like any other. The shard itself derives the difference for a store that cannot: a retired one, one below
 * format version 4, and one that has never connected.
 */
final class StockRows {
    private final RowBatch batch;
    private final Sessions sessions;
    private final Balances balances;
    private final StockRecords stockRecords;
    private final Decreases decreases;
    private final Long2ObjectSortedMap<ClearedRecord> clearedRecords = new Long2ObjectAVLTreeMap<>();
    // Of the rows that the current command has applied, and not yet written to the feed.
    private int appliedRowCount;
    private long newStock;

    StockRows(EscrowTable table, Sessions sessions, Balances balances, StockRecords stockRecords, Decreases decreases) {
        this.batch = new RowBatch(table);
        this.sessions = sessions;
        this.balances = balances;
        this.stockRecords = stockRecords;
        this.decreases = decreases;
    }

    /** Skips a row whose store has counted the item before. */
    CommandResult.Builder importStock(ImportStock command, long stamp, Predicate<Session> awaitsFinalReport) {
        List<Item> items = new ArrayList<>(command.getSkusCount());
        for (String sku : command.getSkusList()) {
            Item item = balances.catalog().findItem(sku);
            if (item == null) {
                return Results.of(CommandResult.Status.STATUS_NOT_FOUND).setDetail(sku);
            }
            items.add(item);
        }
        balances.refills().rebalancer().postponeRestockPasses();
        IntSortedSet skippedStores = new IntAVLTreeSet();
        int appliedCount = 0;
        int countedBeforeCount = 0;
        for (int row = 0; row < items.size(); row++) {
            Session session = sessions.find(command.getStores(row));
            if (row % RowBatch.CAPACITY == 0 && session != null) {
                batch.prefetchItems(items.subList(row, Math.min(items.size(), row + RowBatch.CAPACITY)), session);
            }
            long quantity = command.getQuantities(row);
            // A retired store cannot count, so only an import can clear its records.
            if (session != null && session.isRetired() && quantity == 0 && !awaitsFinalReport.test(session)) {
                clearRecord(items.get(row), session, stamp);
                appliedCount++;
            } else if (session == null || !acceptsRows(session)) {
                skippedStores.add(command.getStores(row));
            } else if (items.get(row).hasCountOrRow(session)) {
                countedBeforeCount++;
            } else {
                importRow(items.get(row), session, quantity, stamp, command.getIsExported());
                appliedCount++;
            }
        }
        writeFeedEntry();
        return Results.ofImport(appliedCount + countedBeforeCount, appliedCount).addAllSkippedStores(skippedStores);
    }

    /** A store that is new or restarted gets all its records with its first reply. */
    private static boolean acceptsRows(Session session) {
        return !session.isRetiring()
                && (session.hasStockRecords()
                        || session.getEpoch() == 0
                        || Generations.isFencedEpoch(session.getEpoch()));
    }

    private void importRow(Item item, Session session, long quantity, long stamp, boolean isExported) {
        if (StockRecords.logsDifferences(session) && session.hasStockRecords()) {
            item.markRowSentTo(session);
            var rows = session.getDirectives()
                    .addEntry(Directive.Builder::hasStockRows)
                    .getStockRowsBuilder()
                    .setStampMs(stamp)
                    .setMergedPosition(session.getMergedPosition())
                    .addKeys(item.getKey())
                    .addQuantities(quantity)
                    .addBooks(stockRecords.getBook(item, session));
            if (isExported && item.isCarriedBy(session) && quantity == item.getStock(session)) {
                rows.addRecordKeys(item.getKey());
            }
            return;
        }
        long booked = stockRecords.getFoundStock(item, session).getBooked();
        long change = applyRow(item, session, quantity, stamp);
        StockRecords.sendCorrection(item, session, change, -booked);
        if (session.acceptsGrants()) {
            balances.refills().grantOwnGoods(item, session, change);
        } else if (quantity > 0) {
            balances.refills().deferRefill(item.getKey(), session);
        }
    }

    /** Returns the change of the book. */
    private long applyRow(Item item, Session session, long quantity, long stamp) {
        Balances.checkConservation(item);
        long oldUnlocated = item.getUnlocated();
        long oldBalance = item.getBalance();
        long book = stockRecords.getBook(item, session);
        long openFound = stockRecords.getOpenFound(item, session);
        List<CountDifference> differences =
                List.of(createDifference(stamp, book, quantity).setIsRow(true).build());
        long inHand = Math.max(openFound, item.getSums().getDrawnInHand(session));
        StoredDifference.Builder entry = stockRecords
                .createEntry(item, session)
                .setCleared(stockRecords.getDrawn(item, session))
                .setInHand(inHand)
                .setFoundLimit(Math.max(openFound, balances.foundLimits().getLimit(item)))
                .setBackordered(balances.recentMerges().sumBackorders(item));
        setBook(item, session, quantity);
        balances.recentMerges().addUndoable(item, session.getStore(), session.getMergedPosition(), quantity - book);
        balances.reserve().addCount(item, session.getMergedPosition(), differences.getFirst(), entry);
        addImportedRows(item, differences);
        balances.updateStocking(item);
        balances.updateBalance(item, session.getStore(), Balances.COUNT_REASON, 0);
        decreases.add(item, session, oldBalance - item.getBalance(), 0);
        balances.missingUnits().updateExtraFoundLimit(item, 0);
        stockRecords.listNegativeRecordsIfLocated(item, oldUnlocated);
        balances.refills().rebalancer().markRestocked(item);
        balances.refills().requestPassIfPlanned(item);
        balances.watchedKeys().touchIfNeeded(item);
        return quantity - book;
    }

    /** Has the effect of a count on the store's sums. */
    private void setBook(Item item, Session session, long quantity) {
        FoundStockImage found = stockRecords.getFoundStock(item, session);
        stockRecords.addChanges(
                item,
                session,
                quantity - stockRecords.getBook(item, session),
                -found.getOpen(),
                -item.getSums().getDrawn(session));
        stockRecords.addFinds(item, session, -found.getBooked(), 0);
        item.getSums().addGrantedDrawn(0);
        item.getSums().addDrawnInHand(session, -item.getSums().getDrawnInHand(session));
        stockRecords.recordCount(item, session);
    }

    private void clearRecord(Item item, Session session, long stamp) {
        StockRecords.sendCorrection(item, session, -item.getStock(session), 0);
        long difference = applyRow(item, session, 0, stamp);
        clearedRecords.putIfAbsent(
                StockRecords.getPairKey(session.getStore(), item.getIndex()),
                ClearedRecord.newBuilder()
                        .setStore(session.getStore())
                        .setItemIndex(item.getIndex())
                        .setStamp(stamp)
                        .setDifference(difference)
                        .build());
    }

    /**
     * A retired store's row of 0 follows all its operations, including those of a disk that is salvaged later. Call after adding
     * them to the book. Returns the change of that row's difference.
     */
    Optional<CountDifference> clearRecordAgain(Item item, Session session) {
        long pairKey = StockRecords.getPairKey(session.getStore(), item.getIndex());
        ClearedRecord row = session.isRetired() ? clearedRecords.get(pairKey) : null;
        if (row == null) {
            return Optional.empty();
        }
        long difference = Quantities.add(row.getDifference(), -stockRecords.getBook(item, session));
        setBook(item, session, 0);
        clearedRecords.put(pairKey, row.toBuilder().setDifference(difference).build());
        return Optional.of(CountDifference.newBuilder()
                .setStampMs(row.getStamp())
                .setGain(Math.max(0, difference) - Math.max(0, row.getDifference()))
                .setLoss(Math.max(0, -difference) - Math.max(0, -row.getDifference()))
                .build());
    }

    /** Returns what the row of 0 has added to the book of a retired store. That store's history lacks it. */
    long getClearedDifference(Item item, Session session) {
        return clearedRecords
                .getOrDefault(
                        StockRecords.getPairKey(session.getStore(), item.getIndex()),
                        ClearedRecord.getDefaultInstance())
                .getDifference();
    }

    static CountDifference.Builder createDifference(long stamp, long book, long quantity) {
        long difference = Quantities.add(quantity, -book);
        return CountDifference.newBuilder()
                .setStampMs(stamp)
                .setGain(Math.max(0, difference))
                .setLoss(Math.max(0, -difference))
                .setCleared(Math.clamp(-book, 0, Math.max(0, difference)));
    }

    /** A row's new stock counts as imported, because a feed entry for each of 65 million rows would be kept permanently. */
    void addImportedRows(Item item, List<CountDifference> differences) {
        for (CountDifference difference : differences) {
            if (difference.getIsRow()) {
                appliedRowCount++;
                newStock = Quantities.add(newStock, balances.importNewStock(item, difference.getGain()));
                balances.refills().rebalancer().postponeRestockPasses();
            }
        }
    }

    void writeFeedEntry() {
        balances.records().addImport(FeedEntry.AppliedImport.Subject.SUBJECT_STOCK, appliedRowCount, newStock);
        appliedRowCount = 0;
        newStock = 0;
    }

    void saveTo(StockImage.Builder image) {
        image.addAllClearedRecords(clearedRecords.values());
    }

    void restoreFrom(StockImage image) {
        image.getClearedRecordsList()
                .forEach(row -> clearedRecords.put(StockRecords.getPairKey(row.getStore(), row.getItemIndex()), row));
    }
}
