package com.valmere.escrow.bench.emulation;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.function.LongSupplier;
import org.HdrHistogram.Recorder;

/**
 * The slices of an emulated store. A line that its slice does not cover is dropped, and causes a borrow. Confined to
 * the store's event loop.
 */
final class EmulatedSlices {
    /** The best sellers, whose totals are compared with the ledger's. */
    static final int COUNTED_PRODUCT_COUNT = 50;

    private final SharedCatalog catalog;
    private final List<EmulatedSession> sessions;
    private final LongSupplier clock;
    private final Recorder borrowTimesMs;
    private final Long2LongOpenHashMap changeByKey = new Long2LongOpenHashMap();
    private final Long2LongOpenHashMap borrowTimeByKey = new Long2LongOpenHashMap();
    private final Int2LongOpenHashMap soldByProductIndex = new Int2LongOpenHashMap();

    EmulatedSlices(SharedCatalog catalog, List<EmulatedSession> sessions, LongSupplier clock, Recorder borrowTimesMs) {
        this.catalog = catalog;
        this.sessions = sessions;
        this.clock = clock;
        this.borrowTimesMs = borrowTimesMs;
    }

    long getSold(int productIndex) {
        return soldByProductIndex.get(productIndex);
    }

    /** Sells the lines {@code count} times over. */
    void sellLines(List<Line> lines, int count) {
        for (Line line : lines) {
            int productIndex = (int) line.itemKey();
            long quantity = count * line.quantity();
            if (spendOrBorrow(catalog.getKey(productIndex), quantity) && productIndex < COUNTED_PRODUCT_COUNT) {
                soldByProductIndex.addTo(productIndex, quantity);
            }
        }
    }

    void applyPoints(Operation.Sale sale) {
        long accountKey = sale.accountKey();
        if (accountKey == Operation.NO_ACCOUNT) {
            return;
        }
        EmulatedSession session = getSession(accountKey);
        session.getSums().addCredited(accountKey, sale.earnPoints());
        if (sale.redeemPoints() > 0 && !spendOrBorrow(accountKey, sale.redeemPoints()) && !session.isLive()) {
            session.getSums().addOverdraft(accountKey, sale.redeemPoints());
        }
    }

    void applyDirective(Directive directive) {
        KeyQuantities grant = directive.getGrant();
        for (int i = 0; i < grant.getKeysCount(); i++) {
            changeByKey.addTo(grant.getKeys(i), grant.getQuantities(i));
            finishBorrow(grant.getKeys(i));
        }
        KeyQuantities recall = directive.getRecall();
        for (int i = 0; i < recall.getKeysCount(); i++) {
            long key = recall.getKeys(i);
            long released = getSlice(key) - recall.getQuantities(i);
            if (released > 0) {
                changeByKey.addTo(key, -released);
                getSession(key).getSums().addReleased(key, released);
            }
        }
        directive.getDenial().getKeysList().forEach(this::finishBorrow);
        directive.getSoldOut().getKeysList().forEach(this::finishBorrow);
    }

    void abandonBorrows() {
        borrowTimeByKey.clear();
    }

    private boolean spendOrBorrow(long key, long quantity) {
        EmulatedSession session = getSession(key);
        if (getSlice(key) >= quantity) {
            changeByKey.addTo(key, -quantity);
            session.getSums().addSpent(key, quantity);
            return true;
        }
        if (session.isLive() && !borrowTimeByKey.containsKey(key)) {
            borrowTimeByKey.put(key, clock.getAsLong());
            session.addBorrow(key, quantity);
        }
        return false;
    }

    private void finishBorrow(long key) {
        if (borrowTimeByKey.containsKey(key)) {
            borrowTimesMs.recordValue(clock.getAsLong() - borrowTimeByKey.remove(key));
        }
    }

    private long getSlice(long key) {
        return changeByKey.get(key) + (Keys.isItem(key) ? catalog.getInitialShare(key) : 0);
    }

    private EmulatedSession getSession(long key) {
        return sessions.get(Keys.getShard(key, sessions.size()) - 1);
    }
}
