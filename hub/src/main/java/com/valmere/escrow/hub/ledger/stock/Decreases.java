package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.StockImage;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** What the current command has taken from items' balances without a debit. The review of each item turns that into claims. */
public final class Decreases {
    /**
     * @param quantity the units that counts, finds, write-offs or voided deliveries of {@code session} have removed
     * @param withdrawn the units that its corrections have removed, which backlogs may have sold
     * @param coveredOverrun the overrun of its backlog that only the gain of a count up to 0 has covered
     * @param uncoveredGain such a gain that the balance had covered by units which have now been withdrawn
     * @param raisedLimit the loss for which the found limit has already risen, so that its shortfall must not raise it again
     */
    public record Decrease(
            Session session,
            long quantity,
            long withdrawn,
            long coveredOverrun,
            long uncoveredGain,
            long raisedLimit) {}

    private final Long2ObjectMap<List<Decrease>> decreasesByKey = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectSortedMap<List<Decrease>> deferredByKey = new Long2ObjectAVLTreeMap<>();
    private final Sessions sessions;
    private final WatchedKeys watchedKeys;

    Decreases(Sessions sessions, WatchedKeys watchedKeys) {
        this.sessions = sessions;
        this.watchedKeys = watchedKeys;
    }

    public void add(Item item, int store, long quantity, long withdrawn) {
        if (quantity > 0 || withdrawn > 0) {
            addDecrease(
                    item, new Decrease(sessions.get(store), Math.max(0, quantity), Math.max(0, withdrawn), 0, 0, 0));
        }
    }

    /** Adds {@code loss} to the item's last decrease, if it has one. */
    void addRaisedLimit(Item item, long loss) {
        List<Decrease> decreases = decreasesByKey.getOrDefault(item.getKey(), List.of());
        if (loss > 0 && !decreases.isEmpty()) {
            Decrease last = decreases.removeLast();
            decreases.add(new Decrease(
                    last.session(),
                    last.quantity(),
                    last.withdrawn(),
                    last.coveredOverrun(),
                    last.uncoveredGain(),
                    last.raisedLimit() + loss));
        }
    }

    /** Replaces the quantity of the merge's earlier reports. */
    void setCoveredOverrun(Item item, Session session, long quantity) {
        decreasesByKey.getOrDefault(item.getKey(), new ArrayList<>()).removeIf(earlier -> earlier.coveredOverrun() > 0);
        if (quantity > 0) {
            addDecrease(item, new Decrease(session, 0, 0, quantity, 0, 0));
        }
    }

    void addUncoveredGain(Item item, int store, long quantity) {
        if (quantity > 0) {
            addDecrease(item, new Decrease(sessions.get(store), 0, 0, 0, quantity, 0));
        }
    }

    private void addDecrease(Item item, Decrease decrease) {
        decreasesByKey.computeIfAbsent(item.getKey(), _ -> new ArrayList<>(1)).add(decrease);
        // A reversal that has waited applies during a review, after the claims.
        watchedKeys.markForNewReview(item);
    }

    /** Returns the uncompensated units that all stores have sold in backlogs, which bound the compensations of an undo. */
    long sumBacklogSales(Item item) {
        LongArrayList sales = new LongArrayList();
        item.forEachCellStore(store -> sales.add(item.getSums().getBacklogSales(sessions.get(store))));
        return sales.longStream().sum();
    }

    /** Keeps {@code decrease}, which has only a covered overrun, beyond this command. */
    public void defer(long key, Decrease decrease) {
        deferredByKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(decrease);
    }

    public LongSet getDeferredKeys() {
        return deferredByKey.keySet();
    }

    public List<Decrease> takeDeferred(long key) {
        return Objects.requireNonNullElse(deferredByKey.remove(key), List.of());
    }

    void saveTo(StockImage.Builder image) {
        deferredByKey.forEach((key, deferred) -> deferred.forEach(decrease -> image.addDeferredOverrunsBuilder()
                .setKey(key)
                .setStore(decrease.session().getStore())
                .setQuantity(decrease.coveredOverrun())));
    }

    void restoreFrom(StockImage image) {
        image.getDeferredOverrunsList()
                .forEach(overrun -> defer(
                        overrun.getKey(),
                        new Decrease(sessions.get(overrun.getStore()), 0, 0, overrun.getQuantity(), 0, 0)));
    }

    /** Removes and returns the decreases of {@code key}. */
    public List<Decrease> take(long key) {
        return Objects.requireNonNullElse(decreasesByKey.remove(key), List.of());
    }
}
