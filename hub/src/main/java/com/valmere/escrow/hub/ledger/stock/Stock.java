package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.allocation.Refills;
import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.catalog.FoundLimitPublisher;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.ItemSums.Field;
import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.ImportStock;
import com.valmere.escrow.hub.wire.ItemView;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.RecountView;
import com.valmere.escrow.hub.wire.StockRecordQuery;
import com.valmere.escrow.hub.wire.StockRecordView;
import com.valmere.escrow.hub.wire.Version3Count;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Report;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** A shard's stock ledger. It only adds the stores' sums and the operators' adjustments; docs/stock.md has the rules. */
public final class Stock {
    /**
     * The effect of one sum's counts.
     *
     * @param debit what they have taken from the balance, less what they have added to it
     * @param undone what the undos of earlier reports' operations have added to the balance
     */
    public record CountChange(long recordChange, long debit, long undone) {
        public static final CountChange NONE = new CountChange(0, 0, 0);
    }

    private final EscrowTable table;
    private final Sessions sessions;
    private final Balances balances;
    private final StockRecords stockRecords;
    private final Decreases decreases;
    private final BooleanSupplier mayLackCredits;
    private final StockRows rows;
    private final StockMerger merger;
    private final Adjustments adjustments;
    private final UnlocatedHolds unlocatedHolds;

    /** @param mayLackCredits whether the shard was restored, and may still lack a store's operations */
    public Stock(
            EscrowTable table,
            Catalog catalog,
            Refills refills,
            FoundLimitPublisher foundLimits,
            WatchedKeys watchedKeys,
            Records records,
            LedgerClock clock,
            BooleanSupplier mayLackCredits) {
        this.table = table;
        this.mayLackCredits = mayLackCredits;
        sessions = refills.sessions();
        stockRecords = new StockRecords(table, sessions);
        unlocatedHolds = new UnlocatedHolds(table, sessions, stockRecords, clock);
        MissingUnits missingUnits = new MissingUnits(stockRecords, foundLimits);
        RecentMerges recentMerges = new RecentMerges(sessions, clock);
        decreases = new Decreases(watchedKeys, recentMerges, missingUnits);
        Periods periods = new Periods(records.file);
        balances = new Balances(
                catalog,
                periods,
                missingUnits,
                new Peaks(),
                new Reserve(periods, recentMerges, stockRecords, clock),
                recentMerges,
                refills,
                foundLimits,
                watchedKeys,
                records,
                clock);
        rows = new StockRows(table, sessions, balances, stockRecords, decreases);
        adjustments = new Adjustments(balances, stockRecords, decreases, mayLackCredits);
        merger = new StockMerger(balances, stockRecords, rows, decreases);
    }

    /** Call before the first {@link #applySum} of {@code report}. */
    public void beginReport(Report report, boolean isSalvaged) {
        balances.peaks().beginReport(report);
        merger.beginReport(report, mayLackCredits.getAsBoolean(), isSalvaged);
    }

    /** Applies all but the slice's part of {@code sum}, whose values may have either sign. */
    public CountChange applySum(Item item, Session session, KeySum sum, boolean isBacklog) {
        unlocatedHolds.releaseUnits(item, session, sum.writtenOff);
        return merger.applySum(item, session, sum, isBacklog);
    }

    /** Call after the last {@link #applySum} of a report. */
    public void finishReport() {
        rows.writeFeedEntry();
    }

    /** Applies the item's product row, which precedes all its counts. */
    public void importProduct(Item item, long quantity) {
        Balances.checkConservation(item);
        balances.periods().addOpeningUnlocated(item, quantity);
        balances.foundLimits().publishAfter(item, () -> item.setImported(quantity));
        balances.updateBalance(item, 0, Balances.COUNT_REASON, 0);
    }

    /** Returns the stamp of an adjustment of {@code sku} that has just entered the log. */
    public long assignAdjustmentStamp(String sku) {
        return adjustments.assignStamp(sku);
    }

    /** Returns the stamp of import rows that have just entered the log. */
    public long assignRowStamp() {
        return adjustments.assignRowStamp();
    }

    public CommandResult.Builder adjustItem(Adjustment command, long stamp) {
        return adjustments.adjustItem(command, stamp);
    }

    public CommandResult.Builder importStock(ImportStock command, long stamp, Predicate<Session> awaitsFinalReport) {
        return rows.importStock(command, stamp, awaitsFinalReport);
    }

    /** Applies or refuses the key's negative adjustments that no longer wait. Only a reversal takes the balance below zero. */
    public void advanceRemovals(Escrow escrow) {
        if (escrow instanceof Item item) {
            adjustments.advanceRemovals(item);
        }
    }

    /** Returns the keys that a negative adjustment waits for. They get no grants meanwhile. */
    public LongSet getWaitingKeys() {
        return adjustments.getWaitingKeys();
    }

    /** Returns the stamp below which a store that has heard it stamps no count. */
    public long getLastAdjustmentStamp() {
        return adjustments.getLastStamp();
    }

    /** Records that {@code quantity} units which the store has sold are refunded, so that they are not reserved. */
    public void addRefund(Item item, Session session, long quantity) {
        balances.recentMerges().addRefund(item, session.getStore(), quantity);
        changeReserve(item, session, () -> balances.reserve().addRefund(item, quantity));
    }

    /** Call after the last report of a backlog, whose counts give back no provisional loss before it is known to have no overrun. */
    public void releaseProvisionalLosses(Item item, Session session) {
        if (item.getBalance() >= 0
                && Math.min(item.getSums().getProvisionalLoss(), item.getSums().get(Field.RESERVED)) > 0) {
            changeReserve(item, session, () -> balances.reserve().releaseProvisionalLosses(item, session.getStore()));
        }
    }

    /** Call after the last report of a backlog with sales. If that leaves no overrun, no customer is told to wait for them. */
    public void releaseEndedOverrun(Item item, Session session) {
        if (item.getBalance() >= 0 && item.getSums().get(Field.RESERVED) > 0) {
            changeReserve(
                    item,
                    session,
                    () -> balances.recentMerges()
                            .releaseEndedOverrun(item, session.getStore(), item.getStock(session)));
        }
    }

    private void changeReserve(Item item, Session session, Runnable change) {
        Balances.checkConservation(item);
        change.run();
        balances.updateBalance(item, session.getStore(), Balances.COUNT_REASON, 0);
    }

    /** Returns how many of {@code drawnInHand} units are within the store's found limit, and cannot be unlocated stock, now or of {@code oldUnlocated}. */
    public long countUnrecordedUnits(Item item, Session session, long drawnInHand, long oldUnlocated) {
        long limit = balances.foundLimits().getLimit(item)
                - stockRecords.getFoundStock(item, session).getBooked();
        long unlocated = Math.max(oldUnlocated, item.getSums().get(Field.PERIOD_UNLOCATED));
        return Math.max(0, Math.min(limit, drawnInHand - Math.max(0, unlocated)));
    }

    /** Returns the shortfall beyond the counts' losses, or 0 after an adjustment, whose reversal leaves no sum. */
    public long countUncountedShortfall(Item item) {
        long shortfall = item.getSums().get(Field.SHORTFALL);
        return shortfall == 0 || balances.periods().listPeriods(item).size() > 1
                ? 0
                : Math.max(
                        0,
                        shortfall
                                - balances.periods()
                                        .listPeriods(item)
                                        .getFirst()
                                        .getLoss());
    }

    public RecentMerges getRecentMerges() {
        return balances.recentMerges();
    }

    public UnlocatedHolds getUnlocatedHolds() {
        return unlocatedHolds;
    }

    public Decreases getDecreases() {
        return decreases;
    }

    public MissingUnits getMissingUnits() {
        return balances.missingUnits();
    }

    /** Sends all its records to a store that has none. */
    public void sendAllRecords(Session session) {
        stockRecords.sendAllRecords(session);
    }

    /** Returns the unlocated units that other stores have not sold, and that the store of {@code session} may therefore have. */
    public long getUnusedUnlocated(Item item, Session session) {
        return stockRecords.getUndrawnUnlocated(item, session);
    }

    public void describeItem(Item item, ItemView.Builder view) {
        long shortfall = item.getSums().get(Field.SHORTFALL);
        view.setUnlocated(item.getUnlocated())
                .setDebt(Math.max(0, -item.getBalance() - shortfall))
                .setShortfall(shortfall)
                .setReserved(item.getSums().get(Field.RESERVED));
    }

    public void describeRecount(Item item, Session session, RecountView.Builder view) {
        view.setStock(item.getStock(session))
                .setFound(stockRecords.getUncancelledFound(item, session))
                .setShortfall(item.getSums().get(Field.SHORTFALL));
    }

    public List<StockRecordView> listRecords(StockRecordQuery query) {
        Session session = sessions.find(query.getStore());
        return session == null
                ? List.of()
                : query.getKeysList().stream()
                        .filter(key -> Keys.isItem(key) && table.isValidKey(key))
                        .map(key -> (Item) table.get(key))
                        .map(item ->
                                stockRecords
                                        .createView(item, session, rows.getClearedDifference(item, session))
                                        .toBuilder()
                                        .setLastAdjustmentMs(balances.periods()
                                                .get(item)
                                                .getPeriodsList()
                                                .getLast()
                                                .getStamp())
                                        .build())
                        .toList();
    }

    public void saveTo(LedgerImage.Builder image) {
        stockRecords.saveTo(image);
        adjustments.saveTo(image);
        balances.periods().saveTo(image.getStockBuilder());
        balances.missingUnits().saveTo(image.getStockBuilder());
        balances.peaks().saveTo(image.getStockBuilder());
        balances.recentMerges().saveTo(image.getStockBuilder());
        rows.saveTo(image.getStockBuilder());
        unlocatedHolds.saveTo(image.getStockBuilder());
    }

    public void restoreFrom(LedgerImage image) {
        stockRecords.restoreFrom(image);
        adjustments.restoreFrom(image);
        balances.periods().restoreFrom(image.getStock());
        balances.missingUnits().restoreFrom(image.getStock());
        balances.peaks().restoreFrom(image.getStock());
        balances.recentMerges().restoreFrom(image.getStock());
        rows.restoreFrom(image.getStock());
        unlocatedHolds.restoreFrom(image.getStock());
    }

    /** Call after restoring a snapshot from before format version 5. No balance changes. */
    public void convertVersion4() {
        for (int index = 0; index < table.getItemCount(); index++) {
            Item item = table.getItem(index);
            stockRecords.convertDrawnInHand(item);
            Balances.checkConservation(item);
        }
    }

    /** Call after restoring a snapshot of format version 3. No balance changes, and its finds are final. */
    public void convertVersion3(List<Version3Count> recentCounts) throws IOException {
        if (adjustments.hasWaitingStoreRemoval()) {
            throw new IOException(
                    "the snapshot of format version 3 has a count that waits for a recall; run 'escrow host migrate' on it");
        }
        Version3Periods periods =
                new Version3Periods(balances.periods(), sessions, balances.catalog(), balances.records(), recentCounts);
        for (int index = 0; index < table.getItemCount(); index++) {
            balances.missingUnits().convertVersion3(table.getItem(index));
            adjustments.addMigratedStamp(periods.convertItem(table.getItem(index)));
            Balances.checkConservation(table.getItem(index));
        }
        adjustments.convertVersion3();
    }
}
