package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.ItemSums;
import com.valmere.escrow.hub.ledger.table.ItemSums.Field;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.FoundStockImage;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.StockRecordView;
import com.valmere.escrow.hub.wire.StoredDifference;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.wire.Directive;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Each store's sums of each item, and the records that need a recount. A stock record is the book plus the open finds. */
final class StockRecords {
    private final EscrowTable table;
    private final Sessions sessions;
    private final Long2ObjectSortedMap<FoundStockImage> foundStock = new Long2ObjectAVLTreeMap<>();

    StockRecords(EscrowTable table, Sessions sessions) {
        this.table = table;
        this.sessions = sessions;
    }

    static long getPairKey(int store, int itemIndex) {
        return (long) store << 32 | itemIndex;
    }

    FoundStockImage getFoundStock(Item item, Session session) {
        return foundStock.getOrDefault(
                getPairKey(session.getStore(), item.getIndex()), FoundStockImage.getDefaultInstance());
    }

    long getOpenFound(Item item, Session session) {
        return item.getSums().get(Field.OPEN_FOUND) == 0
                ? 0
                : getFoundStock(item, session).getOpen();
    }

    long getBook(Item item, Session session) {
        return item.getStock(session) - getOpenFound(item, session);
    }

    /** A negative book has drawn its units, even if the store has not reported that, as before format version 4. */
    long getDrawn(Item item, Session session) {
        return Math.max(item.getSums().getDrawn(session), -getBook(item, session));
    }

    /** Changes the store's sums, but not the balance. */
    void addChanges(Item item, Session session, long book, long openFound, long drawn) {
        ItemSums sums = item.getSums();
        long oldDrawn = getDrawn(item, session);
        long foundChange = 0;
        if (openFound != 0) {
            FoundStockImage found = getFoundStock(item, session);
            foundChange = Math.max(0, Quantities.add(found.getOpen(), openFound)) - found.getOpen();
            putFoundStock(item, session, found.toBuilder().setOpen(found.getOpen() + foundChange));
            sums.add(Field.OPEN_FOUND, foundChange);
        }
        item.addStock(session, book + foundChange);
        // After undoDraws, the store does not report the same depth again.
        long drawnChange =
                logsDifferences(session) ? Math.max(drawn, -getBook(item, session) - sums.getDrawn(session)) : drawn;
        if (drawnChange != 0) {
            sums.addDrawn(session, drawnChange);
        }
        sums.add(Field.DRAWN, getDrawn(item, session) - oldDrawn);
    }

    /** Returns whether no credit has raised the store's book above what it has drawn. */
    boolean isBookAtMinimum(Item item, Session session) {
        return getDrawn(item, session) == Math.max(0, -getBook(item, session));
    }

    /** Takes back the draws of {@code quantity} voided units, as far as the book allows. Open finds remain drawn. */
    void undoDraws(Item item, Session session, long quantity) {
        long drawnWithoutFinds = item.getSums().getDrawn(session) - getOpenFound(item, session);
        addChanges(item, session, 0, 0, -Math.clamp(drawnWithoutFinds, 0, quantity));
    }

    /** Changes the book of a store that logs no differences, and tells it. */
    void correctBook(Item item, Session session, long change) {
        addChanges(item, session, change, 0, 0);
        sendCorrection(item, session, change, 0);
    }

    static void sendCorrection(Item item, Session session, long stockChange, long foundChange) {
        if (session.hasStockRecords()) {
            session.getDirectives()
                    .addRecordCorrection(item.getKey(), session.getMergedPosition(), stockChange, foundChange);
        }
    }

    /** Adds to the units that the store has found since its last count, and to the final part of them. */
    void addFinds(Item item, Session session, long booked, long kept) {
        FoundStockImage found = getFoundStock(item, session);
        long totalBooked = Math.max(0, Quantities.add(found.getBooked(), booked));
        putFoundStock(
                item,
                session,
                found.toBuilder().setBooked(totalBooked).setKept(Math.clamp(found.getKept() + kept, 0, totalBooked)));
    }

    void addUnfilled(Item item, Session session, long quantity) {
        FoundStockImage found = getFoundStock(item, session);
        long unfilled = Math.max(0, Quantities.add(found.getUnfilled(), quantity));
        putFoundStock(item, session, found.toBuilder().setUnfilled(unfilled));
        item.getSums().addUnfilled(unfilled - found.getUnfilled());
    }

    void recordCount(Item item, Session session) {
        item.markCountedBy(session);
        session.getRecountItems().clear(item.getIndex());
        addFinds(item, session, 0, -getFoundStock(item, session).getKept());
    }

    /** Returns the store's found units that are final, or that no undrawn unlocated stock explains. */
    long getUncancelledFound(Item item, Session session) {
        FoundStockImage found = getFoundStock(item, session);
        ItemSums sums = item.getSums();
        return found.getKept() + Math.min(found.getOpen(), sums.getUnexplainedFound());
    }

    /** Lists the store's record if it is below zero although no stock is unlocated. */
    void listIfNegative(Item item, Session session) {
        if (item.getStock(session) < 0 && item.getUnlocated() <= 0) {
            session.getRecountItems().set(item.getIndex());
        }
    }

    void listIfFound(Item item, Session session) {
        if (getUncancelledFound(item, session) > 0) {
            session.getRecountItems().set(item.getIndex());
        }
    }

    /** Lists every negative record, if the last of {@code oldUnlocated} units have just gone. */
    void listNegativeRecordsIfLocated(Item item, long oldUnlocated) {
        if (oldUnlocated > 0 && item.getUnlocated() <= 0) {
            item.forEachCellStore(store -> listIfNegative(item, sessions.get(store)));
        }
    }

    /** Lists the stores that have sold beyond their records, whose counts decide a provisional loss. */
    void listSellers(Item item) {
        listCellStores(item).stream()
                .filter(session -> getDrawn(item, session) > getOpenFound(item, session))
                .forEach(session -> session.getRecountItems().set(item.getIndex()));
    }

    /** Lists the record of {@code session}, whose decrease has caused a shortfall, and every negative one. */
    void listForShortfall(Item item, Session session) {
        item.forEachCellStore(store -> {
            if (store == session.getStore() || item.getStock(sessions.get(store)) < 0) {
                sessions.get(store).getRecountItems().set(item.getIndex());
            }
        });
    }

    /** Lists the lowest record and every negative one, unless a record is listed already. A shortfall can outlast the counts that it asked for. */
    void ensureListedRecord(Item item) {
        if (listCellStores(item).stream()
                .noneMatch(session -> session.getRecountItems().get(item.getIndex()))) {
            findLowestRecord(item).ifPresent(session -> listForShortfall(item, session));
        }
    }

    /** Prefers a store that is not retired. */
    Optional<Session> findLowestRecord(Item item) {
        return listCellStores(item).stream()
                .filter(item::isCarriedBy)
                .min(Comparator.comparing(Session::isRetired)
                        .thenComparingLong(item::getStock)
                        .thenComparingInt(Session::getStore));
    }

    private List<Session> listCellStores(Item item) {
        List<Session> stores = new ArrayList<>();
        item.forEachCellStore(store -> stores.add(sessions.get(store)));
        return stores;
    }

    /** In a snapshot of format version 4, the cells have other values instead. Its drawn units count as in hand, except for the debt. */
    void convertDrawnInHand(Item item) {
        ItemSums sums = item.getSums();
        for (Session session : listCellStores(item)) {
            long inHand = Math.max(0, getDrawn(item, session) - item.getDebt());
            sums.addDrawnInHand(session, inHand - sums.getDrawnInHand(session));
        }
    }

    /** Tells the stores that could correct a count of the item by the one-hour rule that an adjustment may have followed it. */
    void announceAdjustment(Item item, long stampMs) {
        item.forEachCellStore(store -> {
            if (item.hasCountOrRow(sessions.get(store))) {
                item.markCountOutdated(sessions.get(store));
                sendAdjustmentStamp(item, sessions.get(store), stampMs);
            }
        });
    }

    /** Ends the one-hour rule for the import rows through {@code rowStampMs} at the stores that have goods. */
    void announceSaleOfRows(Item item, long rowStampMs) {
        listCellStores(item).stream()
                .filter(session -> item.getStock(session) > 0)
                .forEach(session -> sendAdjustmentStamp(item, session, rowStampMs + 1));
    }

    static void sendAdjustmentStamp(Item item, Session session, long stampMs) {
        if (stampMs > 0 && logsDifferences(session) && !session.isRetiring()) {
            session.getDirectives()
                    .addEntry(Directive.Builder::hasAdjustedItems)
                    .getAdjustedItemsBuilder()
                    .addKeys(item.getKey())
                    .addQuantities(stampMs);
        }
    }

    /** Returns the unlocated units that no other store has drawn. */
    long getUndrawnUnlocated(Item item, Session session) {
        return Math.max(0, item.getUnlocated() - getOtherDrawn(item, session));
    }

    /** Returns what the other stores have sold beyond their records since their last counts, without their open finds. */
    long getOtherDrawn(Item item, Session session) {
        ItemSums sums = item.getSums();
        long otherDrawn = sums.get(Field.DRAWN) - getDrawn(item, session);
        long otherFound = sums.get(Field.OPEN_FOUND) - getOpenFound(item, session);
        return Math.max(0, otherDrawn - otherFound);
    }

    /** Returns the store's drawn units that its later credits have covered. Its customers may have got those goods. */
    long getCoveredDrawn(Item item, Session session) {
        return getDrawn(item, session) - getOpenFound(item, session) + Math.min(0, item.getStock(session));
    }

    /** Returns an entry with the other stores' draws, for a count of {@code session}. */
    StoredDifference.Builder createEntry(Item item, Session session) {
        long drawn = getOtherDrawn(item, session);
        // An order that a count has found short lowers its record without a sale of other stores' goods.
        long unfilled =
                item.getSums().getUnfilled() - getFoundStock(item, session).getUnfilled();
        long uncovered = Math.max(0, Math.min(0, item.getStock(session)) - item.getNegativeStock() - unfilled);
        return StoredDifference.newBuilder()
                .setStore(session.getStore())
                .setDrawn(drawn)
                .setDoubtfulDrawn(Math.max(0, drawn - uncovered));
    }

    StockRecordView createView(Item item, Session session, long clearedDifference) {
        return StockRecordView.newBuilder()
                .setKey(item.getKey())
                .setBook(getBook(item, session) - clearedDifference)
                .setFound(getOpenFound(item, session))
                .setDrawn(item.getSums().getDrawn(session))
                .setUnfilled(getFoundStock(item, session).getUnfilled())
                .build();
    }

    /** Sends all its records to a store that has none: it is new, or its session was restarted. */
    void sendAllRecords(Session session) {
        session.setHasStockRecords(true);
        for (int index = 0; index < table.getItemCount(); index++) {
            Item item = table.getItem(index);
            if (!item.isCarriedBy(session)) {
                continue;
            }
            FoundStockImage found = getFoundStock(item, session);
            if (logsDifferences(session)) {
                session.getDirectives()
                        .addEntry(Directive.Builder::hasStockRecords)
                        .getStockRecordsBuilder()
                        .addKeys(item.getKey())
                        .addBooks(getBook(item, session))
                        .addOpenFound(found.getOpen())
                        .addDrawn(item.getSums().getDrawn(session))
                        .addFoundSinceCount(found.getBooked())
                        .addUnfilled(found.getUnfilled())
                        .addIsCounted(item.isCountedBy(session));
            } else {
                sendCorrection(item, session, item.getStock(session), found.getBooked());
            }
        }
    }

    static boolean logsDifferences(Session session) {
        return session.getFormatVersion() >= FormatVersion.V4;
    }

    private void putFoundStock(Item item, Session session, FoundStockImage.Builder found) {
        long pairKey = getPairKey(session.getStore(), item.getIndex());
        if (found.getBooked() == 0 && found.getOpen() == 0 && found.getUnfilled() == 0) {
            foundStock.remove(pairKey);
        } else {
            foundStock.put(
                    pairKey,
                    found.setStore(session.getStore())
                            .setItemIndex(item.getIndex())
                            .build());
        }
    }

    void saveTo(LedgerImage.Builder image) {
        image.addAllFoundStock(foundStock.values());
    }

    void restoreFrom(LedgerImage image) {
        image.getFoundStockList()
                .forEach(found -> foundStock.put(getPairKey(found.getStore(), found.getItemIndex()), found));
    }
}
