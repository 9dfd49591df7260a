package com.valmere.escrow.hub.discrepancy;

import com.valmere.escrow.hub.wire.ExcessReturn;
import com.valmere.escrow.hub.wire.FinderCheckpoint;
import com.valmere.escrow.hub.wire.Reversal;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation.OriginalSale;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The excess returns that one node lists, in bounded memory. Each counts against the store of its last reversal. A store
 * with too many evicts its own oldest, never another store's, to {@link OverflowReversals}.
 *
 * <p>Thread-safe: the event loop reads it while a background thread changes it.
 */
final class ExcessReturns {
    static final long MAX_STORE_SIZE_BYTES = 8 << 20;

    /** Beyond this total, a store keeps only {@link #MIN_STORE_SIZE_BYTES}. */
    private static final long MAX_TOTAL_SIZE_BYTES = 128 << 20;

    private static final long MIN_STORE_SIZE_BYTES = 64 << 10;
    private static final int REVERSAL_SIZE_BYTES = 512;
    private static final int LINE_SIZE_BYTES = 16;

    /** Leaves room in one message for a last entry as large as an index file. */
    private static final long FULL_PAGE_SIZE_BYTES = 7 << 20;

    private static final class Usage {
        final LongLinkedOpenHashSet ids = new LongLinkedOpenHashSet();
        long sizeBytes;
    }

    private final Long2ObjectSortedMap<ExcessReturn> excessById = new Long2ObjectAVLTreeMap<>();
    private final Int2ObjectOpenHashMap<Usage> usageByStore = new Int2ObjectOpenHashMap<>();
    private final Map<Integer, Set<ExcessReturn>> excessByOriginalStore = new HashMap<>();
    /** The reversals that {@link OverflowReversals} has yet to write. */
    private final Set<Reversal> pendingOverflow = new LinkedHashSet<>();

    private boolean hasOverflow;
    private long totalSizeBytes;
    private long sizeAtEvictionBytes;

    ExcessReturns(FinderCheckpoint checkpoint) {
        hasOverflow = OverflowReversals.hasPages(checkpoint);
        sizeAtEvictionBytes = checkpoint.getSizeAtEvictionBytes();
        checkpoint.getExcessReturnsList().forEach(this::addExcess);
    }

    synchronized void saveTo(FinderCheckpoint.Builder checkpoint) {
        checkpoint.setSizeAtEvictionBytes(sizeAtEvictionBytes);
        for (Usage usage : usageByStore.values()) {
            usage.ids.forEach(id -> checkpoint.addExcessReturns(excessById.get(id)));
        }
    }

    /** Removes each entry without an original whose reversals all satisfy {@code isPruned}. */
    synchronized void removePrunedReversals(Predicate<Reversal> isPruned) {
        List<ExcessReturn> expired = excessById.values().stream()
                .filter(excess -> !excess.getIsOriginalFound())
                .filter(excess -> excess.getReversalsList().stream().allMatch(isPruned))
                .toList();
        expired.forEach(excess -> removeById(excess.getId()));
    }

    /** Returns an estimate of the memory that {@code reversal} takes, which is above its serialized size. */
    static long estimateSizeBytes(Reversal reversal) {
        return REVERSAL_SIZE_BYTES + (long) reversal.getItemKeysCount() * LINE_SIZE_BYTES;
    }

    static long estimateSizeBytes(Collection<Reversal> reversals) {
        return reversals.stream().mapToLong(ExcessReturns::estimateSizeBytes).sum();
    }

    /** Returns whether more entries may follow {@code page}, the answer to a query with {@code limit}. */
    static boolean isFullPage(Collection<ExcessReturn> page, int limit) {
        return page.size() >= limit
                || page.stream().mapToLong(ExcessReturn::getSerializedSize).sum() > FULL_PAGE_SIZE_BYTES;
    }

    synchronized void addOverflow(Reversal reversal) {
        pendingOverflow.add(reversal);
        hasOverflow = true;
    }

    synchronized List<Reversal> listPendingOverflow() {
        return List.copyOf(pendingOverflow);
    }

    synchronized void clearPendingOverflow() {
        pendingOverflow.clear();
    }

    /** Like {@link #listAfter}, but empty if the list needs {@link OverflowReversals}. */
    synchronized Optional<List<ExcessReturn>> listAfterIfComplete(long afterId, int limit) {
        return hasOverflow ? Optional.empty() : Optional.of(listAfter(afterId, limit));
    }

    /** Returns the empty list if {@code original} is not listed. */
    synchronized List<Reversal> getReversals(OriginalSale original) {
        return excessById
                .getOrDefault(ReversedSale.computeId(original), ExcessReturn.getDefaultInstance())
                .getReversalsList();
    }

    synchronized List<ExcessReturn> listAfter(long afterId, int limit) {
        return excessById.tailMap(afterId + 1).values().stream().limit(limit).toList();
    }

    /** Returns whether a listed original belongs to {@code store}. */
    synchronized boolean hasOriginals(int store) {
        return excessByOriginalStore.containsKey(store);
    }

    /** Returns the originals at {@code store} whose excess satisfies {@code filter}. */
    synchronized List<Identity> listOriginals(int store, Predicate<ExcessReturn> filter) {
        return excessByOriginalStore.getOrDefault(store, Set.of()).stream()
                .filter(filter)
                .map(excess -> ReversedSale.getOriginalIdentity(excess.getReversals(0)))
                .toList();
    }

    /**
     * Returns whether the list has halved since its last eviction, as it does when missing originals arrive. A search
     * from the start then discards the overflow that is no longer in excess.
     */
    synchronized boolean hasCapacityForEvicted() {
        return totalSizeBytes < sizeAtEvictionBytes / 2;
    }

    /** Lists {@code sale} if its reversals exceed it, and removes it otherwise. */
    void updateExcess(ReversedSale sale) {
        ExcessReturn excess = sale.computeExcess();
        if (excess == null) {
            removeExcess(sale.original());
        } else {
            putExcess(excess);
        }
    }

    synchronized void removeExcess(OriginalSale original) {
        removeById(ReversedSale.computeId(original));
    }

    private synchronized void putExcess(ExcessReturn excess) {
        removeById(excess.getId());
        Usage usage = addExcess(excess);
        while (usage.ids.size() > 1
                && usage.sizeBytes
                        > (totalSizeBytes > MAX_TOTAL_SIZE_BYTES ? MIN_STORE_SIZE_BYTES : MAX_STORE_SIZE_BYTES)) {
            excessById.get(usage.ids.firstLong()).getReversalsList().forEach(this::addOverflow);
            removeById(usage.ids.firstLong());
            sizeAtEvictionBytes = totalSizeBytes;
        }
    }

    private Usage addExcess(ExcessReturn excess) {
        excessById.put(excess.getId(), excess);
        excessByOriginalStore
                .computeIfAbsent(getOriginalStore(excess), _ -> new ReferenceLinkedOpenHashSet<>())
                .add(excess);
        Usage usage = updateUsage(excess, 1);
        usage.ids.add(excess.getId());
        return usage;
    }

    private void removeById(long id) {
        ExcessReturn excess = excessById.remove(id);
        if (excess != null) {
            updateUsage(excess, -1).ids.remove(id);
            excessByOriginalStore.computeIfPresent(getOriginalStore(excess), (_, entries) -> {
                entries.remove(excess);
                return entries.isEmpty() ? null : entries;
            });
        }
    }

    private Usage updateUsage(ExcessReturn excess, int sign) {
        // The excess record takes about as much memory as its reversals.
        long sizeBytes = 2L * sign * estimateSizeBytes(excess.getReversalsList());
        Usage usage = usageByStore.computeIfAbsent(getStore(excess), _ -> new Usage());
        usage.sizeBytes += sizeBytes;
        totalSizeBytes += sizeBytes;
        return usage;
    }

    private static int getStore(ExcessReturn excess) {
        return excess.getReversalsList().getLast().getStore();
    }

    private static int getOriginalStore(ExcessReturn excess) {
        return excess.getReversals(0).getOriginalStore();
    }
}
