package com.valmere.escrow.hub.ledger.session;

import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.ledger.table.RowBatch;
import com.valmere.escrow.protocol.Keys;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongIterators;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Answers what a review needs to know of an item's holders without visiting them: what the partitioned ones hold, and which live
 * ones are being recalled. An account or a gift card has few holders, and is not indexed.
 *
 * <p>All of it is derived, and no part of a snapshot. A result must therefore not depend on what is cached.
 */
public final class HolderIndex {
    private final Sessions sessions;
    private final RowBatch batch;
    private final BitSet partitionedStores = new BitSet();
    private int partitionedCount;

    /** Of the items that its store may hold, a change of a mode updates the entries of watched ones, and removes the others. */
    private final Long2ObjectLinkedOpenHashMap<PartitionedSlices> partitionedSlicesByKey =
            new Long2ObjectLinkedOpenHashMap<>();

    private final Long2ObjectMap<IntSet> recalledStoresByKey = new Long2ObjectOpenHashMap<>();

    HolderIndex(Sessions sessions, EscrowTable table) {
        this.sessions = sessions;
        this.batch = new RowBatch(table);
    }

    public PartitionedSlices getPartitionedSlices(Escrow escrow) {
        if (partitionedCount == 0) {
            return PartitionedSlices.NONE;
        }
        if (!isCacheable(escrow)) {
            return sumPartitionedSlices(escrow);
        }
        PartitionedSlices slices =
                partitionedSlicesByKey.computeIfAbsent(escrow.getKey(), _ -> sumPartitionedSlices(escrow));
        assert slices.equals(sumPartitionedSlices(escrow)) : "key " + escrow.getKey() + " has stale " + slices;
        return slices;
    }

    /** A sum that has saturated cannot be updated. */
    private static boolean isCacheable(Escrow escrow) {
        return escrow instanceof Item
                && !escrow.hasFlag(Escrow.Flag.SATURATED)
                && escrow.getTotalExclusive() < Quantities.LIMIT;
    }

    private PartitionedSlices sumPartitionedSlices(Escrow escrow) {
        long[] sums = new long[3];
        forEachPartitionedHolder(escrow, holder -> {
            sums[0] = Quantities.add(sums[0], escrow.getHeld(holder));
            sums[1] = Quantities.add(sums[1], escrow.getExclusive(holder));
            sums[2] = Quantities.add(sums[2], holder.isReclaimable() ? escrow.getExclusive(holder) : 0);
        });
        return new PartitionedSlices(sums[0], sums[1], sums[2]);
    }

    /** Visits the partitioned stores or the key's cells, whichever are fewer. */
    public void forEachPartitionedHolder(Escrow escrow, Consumer<Session> consumer) {
        IntConsumer acceptIfHolder = store -> {
            if (partitionedStores.get(store) && sessions.get(store).holdsSlice(escrow)) {
                consumer.accept(sessions.get(store));
            }
        };
        if (!escrow.hasImplicitSlices() && escrow.getCellSlotCount() < partitionedCount) {
            escrow.forEachCellStore(acceptIfHolder);
        } else {
            partitionedStores.stream().forEach(acceptIfHolder);
        }
    }

    /** Returns the stores that are live and have an exclusive part. It reads every cell, in the order of memory. */
    public BitSet findLiveExclusiveStores(Escrow escrow) {
        BitSet stores = new BitSet();
        if (escrow.hasImplicitSlices()) {
            sessions.listPastHolders(escrow)
                    .forEach(holder -> stores.set(holder.getStore(), escrow.getExclusive(holder) != 0));
        } else {
            escrow.addExclusiveCellStores(stores);
        }
        stores.andNot(partitionedStores);
        return stores;
    }

    /** Returns the live stores with an unacknowledged recall or demotion of the key, in an order that differs between replicas. */
    public List<Session> listRecalledStores(Escrow escrow) {
        if (!(escrow instanceof Item)) {
            List<Session> owners = sessions.getPossibleHolders(escrow);
            owners.removeIf(owner -> !owner.isLive() || !owner.getDirectives().hasRecallOrDemotion(escrow.getKey()));
            return owners;
        }
        IntSet stores = recalledStoresByKey.getOrDefault(escrow.getKey(), IntSet.of());
        List<Session> recalled = new ArrayList<>(stores.size());
        stores.forEach(store -> recalled.add(sessions.get(store)));
        return recalled;
    }

    /** Returns the size of {@link #listRecalledStores} for an item, and 0 for any other key. */
    public int countRecalledStores(long key) {
        return recalledStoresByKey.getOrDefault(key, IntSet.of()).size();
    }

    /** Call when a partitioned store's slice of {@code key} changes. */
    void invalidateKey(long key) {
        partitionedSlicesByKey.remove(key);
    }

    /** Call before a change of the mode of {@code session}, with {@code isIncluded} false, and after it with true. */
    void setSessionIncluded(Session session, boolean isIncluded) {
        if (session.isLive()) {
            session.getDirectives().forEachRecalledKey(key -> setRecalled(key, session.getStore(), isIncluded));
            return;
        }
        int sign = isIncluded ? 1 : -1;
        partitionedStores.set(session.getStore(), isIncluded);
        partitionedCount += sign;
        batch.forEachPossiblyHeldRow(
                LongIterators.wrap(partitionedSlicesByKey.keySet().toLongArray()), session, item -> {
                    long key = item.getKey();
                    if (!item.hasFlag(Escrow.Flag.WATCHED) || !isCacheable(item)) {
                        partitionedSlicesByKey.remove(key);
                    } else if (session.holdsSlice(item)) {
                        partitionedSlicesByKey.put(
                                key, partitionedSlicesByKey.get(key).addSlice(item, session, sign));
                    }
                });
    }

    /** Records whether the live {@code store} has a recall or a demotion of {@code key}. */
    void setRecalled(long key, int store, boolean isRecalled) {
        if (!Keys.isItem(key)) {
            return;
        }
        if (isRecalled) {
            recalledStoresByKey.computeIfAbsent(key, _ -> new IntOpenHashSet(1)).add(store);
        } else {
            IntSet stores = recalledStoresByKey.get(key);
            if (stores != null && stores.remove(store) && stores.isEmpty()) {
                recalledStoresByKey.remove(key);
            }
        }
    }
}
