package com.valmere.escrow.hub.discrepancy;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import com.valmere.escrow.hub.discrepancy.ReversalIndex.Page;
import com.valmere.escrow.hub.wire.FinderCheckpoint;
import com.valmere.escrow.hub.wire.Reversal;
import com.valmere.escrow.protocol.Operation.OriginalSale;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The reversals that exceed the limits of {@code excessReturns}, on disk. The ids of their sales are divided into ordered buckets.
 * A bucket has any number of pages of {@code index}, and holds each reversal once. Nothing updates them when an original arrives
 * or is pruned, so each {@link OverflowScan} checks them again. Blocking, for one thread at a time.
 */
record OverflowReversals(ReversalIndex index, ExcessReturns excessReturns) {
    static final int BUCKET_COUNT = 256;

    /** No store has this number. */
    private static final int PAGE_STORE = 0;
    /** Divides the 62-bit ids into {@link #BUCKET_COUNT} buckets. */
    private static final int BUCKET_SHIFT = 54;

    static boolean hasPages(FinderCheckpoint checkpoint) {
        return checkpoint.getPagesList().stream().anyMatch(page -> page.getStore() == PAGE_STORE);
    }

    static int getBucket(long id) {
        return Math.clamp(id >> BUCKET_SHIFT, 0, BUCKET_COUNT - 1);
    }

    static long computeSaleId(Reversal reversal) {
        return ReversedSale.computeId(
                new OriginalSale(reversal.getOriginalStore(), ReversedSale.getOriginalIdentity(reversal)));
    }

    /** Idempotent, so a failed call can be repeated. */
    void writePendingReversals() throws IOException {
        Map<Integer, Set<Reversal>> pendingByBucket = excessReturns.listPendingOverflow().stream()
                .collect(groupingBy(
                        reversal -> getBucket(computeSaleId(reversal)),
                        TreeMap::new,
                        toCollection(LinkedHashSet::new)));
        for (Map.Entry<Integer, Set<Reversal>> entry : pendingByBucket.entrySet()) {
            appendReversals(entry.getKey(), entry.getValue());
        }
        excessReturns.clearPendingOverflow();
    }

    /** Returns the pages of {@code bucket}, in the order in which they were written. */
    List<Page> listPages(int bucket) {
        List<Page> pages = new ArrayList<>();
        while (index.hasPage(getPage(bucket, pages.size()))) {
            pages.add(getPage(bucket, pages.size()));
        }
        return pages;
    }

    private void appendReversals(int bucket, Set<Reversal> pending) throws IOException {
        List<Page> pages = listPages(bucket);
        List<Reversal> lastReversals = List.of();
        for (Page page : pages) {
            lastReversals = index.readPage(page);
            lastReversals.forEach(pending::remove);
        }
        if (pending.isEmpty()) {
            return;
        }
        List<Reversal> remaining = new ArrayList<>(lastReversals);
        remaining.addAll(pending);
        for (int pageIndex = Math.max(0, pages.size() - 1); !remaining.isEmpty(); pageIndex++) {
            int writtenCount = index.writePrefix(getPage(bucket, pageIndex), remaining);
            remaining = remaining.subList(writtenCount, remaining.size());
        }
    }

    private static Page getPage(int bucket, int pageIndex) {
        return new Page(PAGE_STORE, 0, (long) pageIndex * BUCKET_COUNT + bucket);
    }
}
