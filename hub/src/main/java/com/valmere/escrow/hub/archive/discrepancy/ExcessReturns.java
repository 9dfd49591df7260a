package com.valmere.escrow.hub.archive.discrepancy;

import com.valmere.escrow.hub.wire.ExcessReturn;
import com.valmere.escrow.hub.wire.Reversal;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.Collection;
import java.util.List;

/**
 * The excess returns that one node lists, in bounded memory. Each counts against the store of its last reversal. A store
 * with too many displaces its own oldest, never another store's, and the list then says so.
 */
final class ExcessReturns {
    static final long MAX_STORE_SIZE_BYTES = 8 << 20;

    /** Beyond this total, a store keeps only {@link #MIN_STORE_SIZE_BYTES}. */
    private static final long MAX_TOTAL_SIZE_BYTES = 128 << 20;

    private static final long MIN_STORE_SIZE_BYTES = 64 << 10;
    private static final int REVERSAL_SIZE_BYTES = 512;
    private static final int LINE_SIZE_BYTES = 16;

    private static final class Usage {
        final LongLinkedOpenHashSet ids = new LongLinkedOpenHashSet();
        long sizeBytes;
    }

    private final Long2ObjectSortedMap<ExcessReturn> excessById = new Long2ObjectAVLTreeMap<>();
    private final Int2ObjectOpenHashMap<Usage> usageByStore = new Int2ObjectOpenHashMap<>();
    private long totalSizeBytes;

    /** Returns an estimate of the memory that {@code reversal} takes, which is above its serialized size. */
    static long estimateSizeBytes(Reversal reversal) {
        return REVERSAL_SIZE_BYTES + (long) reversal.getItemKeysCount() * LINE_SIZE_BYTES;
    }

    static long estimateSizeBytes(Collection<Reversal> reversals) {
        return reversals.stream().mapToLong(ExcessReturns::estimateSizeBytes).sum();
    }

    /** Returns the empty list if there is no excess with this id. */
    List<Reversal> getReversals(long id) {
        return excessById.getOrDefault(id, ExcessReturn.getDefaultInstance()).getReversalsList();
    }

    List<ExcessReturn> listAfter(long afterId, int limit) {
        return excessById.tailMap(afterId + 1).values().stream().limit(limit).toList();
    }

    void putExcess(ExcessReturn excess) {
        removeExcess(excess.getId());
        excessById.put(excess.getId(), excess);
        Usage usage = updateUsage(excess, 1);
        usage.ids.add(excess.getId());
        while (usage.ids.size() > 1
                && usage.sizeBytes
                        > (totalSizeBytes > MAX_TOTAL_SIZE_BYTES ? MIN_STORE_SIZE_BYTES : MAX_STORE_SIZE_BYTES)) {
            removeExcess(usage.ids.firstLong());
            markIncomplete(getStore(excess));
        }
    }

    void removeExcess(long id) {
        ExcessReturn excess = excessById.remove(id);
        if (excess != null) {
            updateUsage(excess, -1).ids.remove(id);
        }
    }

    /** Lists that returns at {@code store} are left out. */
    void markIncomplete(int store) {
        excessById.put(
                store,
                ExcessReturn.newBuilder().setId(store).setIncompleteStore(store).build());
    }

    private Usage updateUsage(ExcessReturn excess, int sign) {
        // The excess itself takes about as much as its reversals.
        long sizeBytes = 2L * sign * estimateSizeBytes(excess.getReversalsList());
        Usage usage = usageByStore.computeIfAbsent(getStore(excess), _ -> new Usage());
        usage.sizeBytes += sizeBytes;
        totalSizeBytes += sizeBytes;
        return usage;
    }

    private static int getStore(ExcessReturn excess) {
        return excess.getReversalsList().getLast().getStore();
    }
}
