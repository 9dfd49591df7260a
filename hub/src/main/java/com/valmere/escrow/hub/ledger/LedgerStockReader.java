package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.common.SequenceLock;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.ItemStockView;
import com.valmere.escrow.protocol.wire.SessionMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads stock records and sessions while the ledger applies commands. Thread-safe. Each read returns the state between two
 * commands, or null if it overlapped one and must be repeated. A snapshot that replaces the state invalidates the reader.
 */
public final class LedgerStockReader {
    public static final long NOT_CARRIED = ItemStockView.NOT_CARRIED;

    /**
     * @param expiredAtMs the wall time since which the session is partitioned, or 0
     * @param awaitsReset whether the shard was restored, and has merged nothing of the store since
     */
    public record StoreState(int store, SessionMode mode, boolean isRetiring, boolean awaitsReset, long expiredAtMs) {}

    /**
     * @param areBlocked for each store, whether the hubs or that store have blocked the item
     * @param stocks a stock record or {@link #NOT_CARRIED} for each store
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    public record ItemStock(long balance, boolean[] areBlocked, long[] stocks) {}

    private final SequenceLock lock = new SequenceLock();

    /** Null once the state is replaced, so that a reader keeps no old table in memory. */
    private volatile @Nullable Shard shard;

    /** Keeps the compiler from removing the loads that prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchedTotal;

    LedgerStockReader(Shard shard) {
        this.shard = shard;
    }

    SequenceLock getLock() {
        return lock;
    }

    void invalidate() {
        shard = null;
    }

    /** Returns false once every read returns null. */
    public boolean isValid() {
        return shard != null;
    }

    public @Nullable Boolean tryReadSuperseded() {
        Shard state = shard;
        return state == null ? null : lock.tryRead(state.backup::isSuperseded);
    }

    /** Returns those of {@code stores} that exist or, if that list is empty, the first {@code limit} that are not retiring. */
    public @Nullable List<StoreState> tryReadStores(List<Integer> stores, int limit) {
        Shard state = shard;
        return state == null
                ? null
                : lock.tryRead(() -> stores.isEmpty() ? listOpenStores(state, limit) : findStores(state, stores));
    }

    /** Returns an element for each of {@code skus}, which is empty if the shard has no such item. */
    public @Nullable List<Optional<ItemStock>> tryReadItems(List<String> skus, List<StoreState> stores) {
        Shard state = shard;
        return state == null ? null : lock.tryRead(() -> findItems(state, skus, stores));
    }

    private static List<StoreState> listOpenStores(Shard shard, int limit) {
        return shard.sessions.getAll().stream()
                .filter(session -> !session.isRetiring())
                .limit(limit)
                .map(session -> describeStore(shard, session))
                .toList();
    }

    private static List<StoreState> findStores(Shard shard, List<Integer> stores) {
        List<StoreState> states = new ArrayList<>(stores.size());
        for (int store : stores) {
            Session session = shard.sessions.find(store);
            if (session != null) {
                states.add(describeStore(shard, session));
            }
        }
        return states;
    }

    private static StoreState describeStore(Shard shard, Session session) {
        return new StoreState(
                session.getStore(),
                session.getMode(),
                session.isRetiring(),
                session.awaitsReset(),
                LedgerQueries.getExpiryTimeMs(shard, session));
    }

    /** Each loop over the items has independent cache misses, which the processor overlaps. */
    private List<Optional<ItemStock>> findItems(Shard shard, List<String> skus, List<StoreState> stores) {
        int[] indexes = new int[skus.size()];
        Arrays.setAll(indexes, i -> shard.catalog.findItemIndex(skus.get(i)));
        long total = 0;
        for (StoreState store : stores) {
            for (int index : indexes) {
                total +=
                        index == Catalog.ABSENT ? 0 : new ItemStockView(shard.table, index).prefetchCell(store.store());
            }
        }
        prefetchedTotal = total;
        BitSet[] localBlocks = new BitSet[stores.size()];
        Arrays.setAll(
                localBlocks,
                i -> Objects.requireNonNull(shard.sessions.find(stores.get(i).store()))
                        .getLocalBlocks()
                        .itemIndexes());
        List<Optional<ItemStock>> items = new ArrayList<>(indexes.length);
        for (int index : indexes) {
            items.add(
                    index == Catalog.ABSENT
                            ? Optional.empty()
                            : Optional.of(readItem(new ItemStockView(shard.table, index), stores, localBlocks)));
        }
        return items;
    }

    private static ItemStock readItem(ItemStockView item, List<StoreState> stores, BitSet[] localBlocks) {
        long[] stocks = new long[stores.size()];
        boolean[] areBlocked = new boolean[stores.size()];
        boolean isBlocked = item.isBlocked();
        for (int i = 0; i < stocks.length; i++) {
            stocks[i] = item.getStock(stores.get(i).store());
            areBlocked[i] = isBlocked || localBlocks[i].get(item.index());
        }
        return new ItemStock(item.getBalance(), areBlocked, stocks);
    }
}
