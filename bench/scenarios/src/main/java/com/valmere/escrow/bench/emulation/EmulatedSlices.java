package com.valmere.escrow.bench.emulation;

import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.block.CatalogSegments;
import com.valmere.escrow.protocol.wire.CatalogSegment;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.store.link.Borrows;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;

/** The slices of an emulated store. It adds their changes to its sessions' sums. Confined to the store's event loop. */
final class EmulatedSlices {
    enum Coverage {
        COVERED,
        BORROWING,
        SHORT
    }

    /** What a cut-off store lets an account redeem beyond its slice. The emulation does not decode allowances. */
    private static final long ROAMING_ALLOWANCE = 200;

    private final int store;
    private final SharedCatalog catalog;
    private final List<EmulatedSession> sessions;
    private final Long2LongOpenHashMap exclusiveDifferenceByKey = new Long2LongOpenHashMap();
    private final Long2LongOpenHashMap standbyByKey = new Long2LongOpenHashMap();
    private final LongSet soldOutKeys = new LongOpenHashSet();
    private boolean hasNewEvent;

    EmulatedSlices(int store, SharedCatalog catalog, List<EmulatedSession> sessions) {
        this.store = store;
        this.catalog = catalog;
        this.sessions = sessions;
    }

    /** Spends the slices if they cover {@code sale}. Otherwise it requests the borrows that are possible. */
    Coverage applySale(Operation.Sale sale) {
        Coverage coverage = Coverage.COVERED;
        List<Line> lines = sale.lines();
        for (Line line : lines) {
            coverage = checkKey(coverage, line.itemKey(), sumQuantities(lines, line.itemKey()));
        }
        if (sale.redeemPoints() > 0) {
            coverage = checkKey(coverage, sale.accountKey(), sale.redeemPoints());
        }
        if (coverage == Coverage.COVERED) {
            lines.forEach(this::spendStock);
            if (sale.accountKey() != Operation.NO_ACCOUNT) {
                applyPoints(sale);
            }
        }
        return coverage;
    }

    /** Returns the effect that the history records. */
    StockEffect receiveStock(Line line) {
        long key = line.itemKey();
        changeStandby(key, line.quantity());
        getSums(key).addCredited(key, line.quantity());
        getSums(key).addRetained(key, line.quantity());
        getSums(key).addStockChange(key, line.quantity());
        StockEffect effect = new StockEffect(key, StockEffect.Kind.DELIVERED, line.quantity());
        getSums(key).addEffect(effect);
        return effect;
    }

    void prefetchAccount(long key) {
        if (getExclusive(key) < Borrows.PREFETCHED_POINTS && getSession(key).isLive()) {
            getSession(key).requestBorrow(key, Borrows.PREFETCHED_POINTS, true);
        }
    }

    /** Returns whether {@code directive} caused an event, which takes a position. */
    boolean applyDirective(int shard, Directive directive) {
        hasNewEvent = false;
        if (directive.hasCatalogPage()) {
            addItems(shard, directive.getCatalogPage().getFirstIndex(), directive.getSegment());
        }
        forEachKey(directive.getGrant(), this::addExclusive);
        forEachKey(directive.getStandbyGrant(), standbyByKey::addTo);
        forEachKey(directive.getPromotion(), (key, quantity) -> {
            changeStandby(key, Math.max(0, quantity - standbyByKey.get(key)));
            standbyByKey.addTo(key, -quantity);
            addExclusive(key, quantity);
        });
        forEachKey(
                directive.getDemotion(),
                (key, limit) -> changeStandby(key, takeExclusive(key, getExclusive(key) - limit)));
        forEachKey(directive.getRecall(), this::releaseSurplus);
        soldOutKeys.addAll(directive.getSoldOut().getKeysList());
        directive.getLiftSoldOut().getKeysList().forEach(key -> soldOutKeys.remove(key.longValue()));
        return hasNewEvent;
    }

    private void addItems(int shard, int firstIndex, CatalogSegment encoded) {
        SharedCatalog.Segment segment = catalog.decodeSegment(encoded);
        BitSet withheld = BitSet.valueOf(encoded.getWithheldSlices().toByteArray());
        sessions.get(shard - 1).setCatalogSize(firstIndex + segment.entries().size());
        segment.stockedIndexes().forEach(index -> {
            CatalogSegments.Entry entry = segment.entries().get(index);
            long key = Keys.ofItem(firstIndex + index, shard, sessions.size());
            long slice = withheld.get(index)
                    ? 0
                    : CatalogSegments.getInitialSlice(
                            entry.share(), entry.firstExtraStore(), entry.lastExtraStore(), store);
            catalog.setCommonSlice(key, entry.share());
            if (slice != entry.share()) {
                exclusiveDifferenceByKey.addTo(key, slice - entry.share());
            }
        });
    }

    private long getExclusive(long key) {
        return catalog.getCommonSlice(key) + exclusiveDifferenceByKey.get(key);
    }

    private Coverage checkKey(Coverage coverage, long key, long quantity) {
        long shortfall = quantity - getExclusive(key);
        if (shortfall <= 0 || coverage == Coverage.SHORT) {
            return coverage;
        }
        EmulatedSession session = getSession(key);
        if (!session.isLive()) {
            return shortfall <= standbyByKey.get(key) + (Keys.isItem(key) ? 0 : ROAMING_ALLOWANCE)
                    ? coverage
                    : Coverage.SHORT;
        }
        if (soldOutKeys.contains(key)) {
            return Coverage.SHORT;
        }
        session.requestBorrow(key, quantity, false);
        return Coverage.BORROWING;
    }

    private void spendStock(Line line) {
        long key = line.itemKey();
        changeStandby(key, takeExclusive(key, line.quantity()) - line.quantity());
        getSums(key).addSpent(key, line.quantity());
        getSums(key).addStockChange(key, -line.quantity());
    }

    private void applyPoints(Operation.Sale sale) {
        long key = sale.accountKey();
        getSums(key).addCredited(key, sale.earnPoints());
        if (sale.redeemPoints() > 0) {
            long exclusive = takeExclusive(key, sale.redeemPoints());
            long spent = Math.min(sale.redeemPoints(), exclusive + standbyByKey.get(key));
            changeStandby(key, exclusive - spent);
            getSums(key).addSpent(key, spent);
            getSums(key).addOverdraft(key, sale.redeemPoints() - spent);
        }
    }

    private void releaseSurplus(long key, long limit) {
        long surplus = getExclusive(key) + standbyByKey.get(key) - limit;
        if (surplus > 0) {
            long standby = Math.min(surplus, standbyByKey.get(key));
            changeStandby(key, -standby);
            getSums(key).addReleased(key, standby + takeExclusive(key, surplus - standby));
            hasNewEvent = true;
        }
    }

    private void addExclusive(long key, long quantity) {
        exclusiveDifferenceByKey.addTo(key, quantity);
        soldOutKeys.remove(key);
        getSession(key).finishBorrow(key);
    }

    /** Deducts up to {@code maxQuantity}, and returns the quantity deducted. */
    private long takeExclusive(long key, long maxQuantity) {
        long quantity = Math.clamp(maxQuantity, 0, getExclusive(key));
        if (quantity > 0) {
            exclusiveDifferenceByKey.addTo(key, -quantity);
        }
        return quantity;
    }

    private void changeStandby(long key, long change) {
        if (change != 0) {
            standbyByKey.addTo(key, change);
            getSums(key).addStandbyChange(key, change);
            hasNewEvent = true;
        }
    }

    private KeySumsBuilder getSums(long key) {
        return getSession(key).getSums().getOpenSums();
    }

    private EmulatedSession getSession(long key) {
        return sessions.get(Keys.getShard(key, sessions.size()) - 1);
    }

    private static long sumQuantities(List<Line> lines, long itemKey) {
        long quantity = 0;
        for (Line line : lines) {
            quantity += line.itemKey() == itemKey ? line.quantity() : 0;
        }
        return quantity;
    }

    private static void forEachKey(KeyQuantities quantities, LongLongBiConsumer consumer) {
        for (int i = 0; i < quantities.getKeysCount(); i++) {
            consumer.accept(quantities.getKeys(i), quantities.getQuantities(i));
        }
    }
}
