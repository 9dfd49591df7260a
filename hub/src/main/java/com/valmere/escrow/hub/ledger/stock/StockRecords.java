package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.FoundStockImage;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.protocol.wire.CountDecision;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.function.BiConsumer;

/**
 * Keeps each store's stock records and found stock equal to the store's own copy, and lists the records that need a
 * recount. It changes no balance: an increase of a record lowers the item's unlocated stock by the same quantity.
 */
public final class StockRecords {
    private final EscrowTable table;
    /** Keyed by the store in the high half and the item's index in the low half. */
    private final Long2ObjectSortedMap<FoundStockImage> foundStock = new Long2ObjectAVLTreeMap<>();
    /** The keys of the entries of {@link #foundStock} that have a deferred cancellation. Derived. */
    private final LongSortedSet deferredPairKeys = new LongAVLTreeSet();

    public StockRecords(EscrowTable table) {
        this.table = table;
    }

    /** Applies a change that the store has reported. */
    void addReportedChange(Item item, Session session, long stockChange) {
        item.addStock(session, stockChange);
        listIfNegative(item, session, item.getUnlocated());
    }

    /** Applies a change that the store does not know, and sends it to the store. */
    void correctRecord(Item item, Session session, long stockChange) {
        item.addStock(session, stockChange);
        sendCorrection(item, session, stockChange, 0);
    }

    /** Like {@link #correctRecord}, for an import row that replaces the record {@code oldStock}, which the store then keeps. */
    void replaceRecord(Item item, Session session, long oldStock, long stockChange) {
        item.addStock(session, stockChange);
        if (session.hasStockRecords()) {
            session.getDirectives()
                    .addRecordCorrection(item.getKey(), session.getMergedPosition(), stockChange, 0)
                    .getReplacedRecordsBuilder()
                    .setPosition(session.getMergedPosition())
                    .addKeys(item.getKey())
                    .addStocks(oldStock);
        }
    }

    /** Sends all its records to a store that has none: it was upgraded, or its session was restarted. */
    public void sendAllRecords(Session session) {
        session.setHasStockRecords(true);
        for (int index = 0; index < table.getItemCount(); index++) {
            Item item = table.getItem(index);
            if (item.isCarriedBy(session)) {
                sendCorrection(
                        item,
                        session,
                        item.getStock(session),
                        getFoundStock(item, session).getBooked());
            }
        }
    }

    public FoundStockImage getFoundStock(Item item, Session session) {
        return foundStock.getOrDefault(
                getPairKey(session.getStore(), item.getIndex()), FoundStockImage.getDefaultInstance());
    }

    /** Records that the store has used {@code quantity} of its found limit. */
    void addBookedFind(Item item, Session session, long quantity) {
        FoundStockImage found = getFoundStock(item, session);
        putFoundStock(item, session, found.toBuilder().setBooked(Quantities.add(found.getBooked(), quantity)));
    }

    void setFindDecision(Item item, Session session, CountDecision decision) {
        FoundStockImage.Builder found = getFoundStock(item, session).toBuilder();
        if (found.getFindId() != decision.getFindId()) {
            found.setFindId(decision.getFindId()).clearCorrectingStore();
        }
        putFoundStock(item, session, found.setDecisionId(decision.getId()));
    }

    /** Has {@code correctingStore} receive copies of the further revisions of the latest find of {@code session}. */
    void setCorrectingStore(Item item, Session session, int correctingStore) {
        FoundStockImage found = getFoundStock(item, session);
        if (found.getDecisionId() != 0) {
            putFoundStock(item, session, found.toBuilder().setCorrectingStore(correctingStore));
        }
    }

    /** Records found units that stay in the balance, so that the record needs a recount. */
    void addKeptFind(Item item, Session session, long quantity) {
        if (quantity > 0) {
            FoundStockImage found = getFoundStock(item, session);
            putFoundStock(item, session, found.toBuilder().setKept(Quantities.add(found.getKept(), quantity)));
            session.getRecountItems().set(item.getIndex());
        }
    }

    /** Takes back up to {@code maxQuantity} kept units whose cancellation is not deferred, and returns how many. */
    long removeKeptFind(Item item, Session session, long maxQuantity) {
        FoundStockImage found = getFoundStock(item, session);
        long quantity = Math.min(maxQuantity, found.getKept() - found.getDeferred());
        if (quantity > 0) {
            putFoundStock(item, session, found.toBuilder().setKept(found.getKept() - quantity));
            session.getRecountItems().set(item.getIndex(), found.getKept() > quantity);
        }
        return quantity;
    }

    /** Records that the cancellation of {@code quantity} kept units has stopped at a balance of zero. */
    void addUnappliedCancellation(Item item, Session session, long quantity) {
        FoundStockImage found = getFoundStock(item, session);
        putFoundStock(
                item,
                session,
                found.toBuilder().setUnappliedCancellation(Quantities.add(found.getUnappliedCancellation(), quantity)));
    }

    /** Takes back the kept units of {@link #addUnappliedCancellation}, and returns how many. */
    long removeUnappliedCancellation(Item item, Session session) {
        long quantity = getFoundStock(item, session).getUnappliedCancellation();
        if (quantity > 0) {
            addUnappliedCancellation(item, session, -quantity);
        }
        return removeKeptFind(item, session, quantity);
    }

    /** Records found units whose cancellation waits for a partitioned store. A negative quantity ends the wait. */
    void addDeferredFind(Item item, Session session, long quantity) {
        FoundStockImage found = getFoundStock(item, session);
        putFoundStock(
                item,
                session,
                found.toBuilder()
                        .setKept(Quantities.add(found.getKept(), quantity))
                        .setDeferred(Quantities.add(found.getDeferred(), quantity)));
        session.getRecountItems()
                .set(item.getIndex(), getFoundStock(item, session).getKept() > 0);
    }

    /** Passes each item with a deferred cancellation, and the found stock that has it. */
    void forEachDeferredFind(BiConsumer<Item, FoundStockImage> consumer) {
        for (long pairKey : deferredPairKeys.toLongArray()) {
            FoundStockImage found = foundStock.get(pairKey);
            consumer.accept(table.getItem(found.getItemIndex()), found);
        }
    }

    /** Lists the record for a recount if it is below zero although {@code unlocated} has no units. */
    void listIfNegative(Item item, Session session, long unlocated) {
        if (item.getStock(session) < 0 && unlocated <= 0) {
            session.getRecountItems().set(item.getIndex());
        }
    }

    /** Renews the store's found limit, also by {@code unrecordedFound} units that it booked just before the count. */
    void finishCount(Item item, Session session, long unrecordedFound) {
        long booked = Quantities.add(getFoundStock(item, session).getBooked(), unrecordedFound);
        if (booked > 0) {
            foundStock.remove(getPairKey(session.getStore(), item.getIndex()));
            deferredPairKeys.remove(getPairKey(session.getStore(), item.getIndex()));
            sendCorrection(item, session, 0, -booked);
        }
        item.markCountedBy(session);
        session.getRecountItems().clear(item.getIndex());
    }

    private static void sendCorrection(Item item, Session session, long stockChange, long foundChange) {
        if (session.hasStockRecords()) {
            session.getDirectives()
                    .addRecordCorrection(item.getKey(), session.getMergedPosition(), stockChange, foundChange);
        }
    }

    private void putFoundStock(Item item, Session session, FoundStockImage.Builder found) {
        putFoundStock(
                found.setStore(session.getStore()).setItemIndex(item.getIndex()).build());
    }

    private void putFoundStock(FoundStockImage found) {
        long pairKey = getPairKey(found.getStore(), found.getItemIndex());
        foundStock.put(pairKey, found);
        if (found.getDeferred() > 0) {
            deferredPairKeys.add(pairKey);
        } else {
            deferredPairKeys.remove(pairKey);
        }
    }

    static long getPairKey(int store, int itemIndex) {
        return (long) store << 32 | itemIndex;
    }

    public void saveTo(LedgerImage.Builder image) {
        image.addAllFoundStock(foundStock.values());
    }

    public void restoreFrom(LedgerImage image) {
        image.getFoundStockList().forEach(this::putFoundStock);
    }
}
