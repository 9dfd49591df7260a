package com.valmere.escrow.hub.discrepancy;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.valmere.escrow.hub.discrepancy.ReversalIndex.Page;
import com.valmere.escrow.hub.wire.ExcessReturn;
import com.valmere.escrow.hub.wire.FinderCheckpoint;
import com.valmere.escrow.hub.wire.Reversal;
import com.valmere.escrow.protocol.Operation.OriginalSale;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The reversals that exceed the limits of {@code excessReturns}, in pages of {@code index} that are ordered by the ids of their
 * sales. Nothing updates them when an original arrives or is pruned, so each read checks them again. Blocking, for one thread
 * at a time.
 */
record OverflowReversals(ReversalIndex index, ExcessReturns excessReturns) {
    /** No store has this number. */
    private static final int PAGE_STORE = 0;
    /** Divides the 62-bit ids into 256 pages. */
    private static final int PAGE_SHIFT = 54;

    interface ExcessFunction {
        /** Returns the excess of the sales of {@code overflow}, together with their other reversals. */
        List<ExcessReturn> computeExcess(List<Reversal> overflow) throws IOException;
    }

    static boolean hasPages(FinderCheckpoint checkpoint) {
        return checkpoint.getPagesList().stream().anyMatch(page -> page.getStore() == PAGE_STORE);
    }

    /** Idempotent, so a failed call can be repeated. */
    void writePendingReversals() throws IOException {
        Map<Long, List<Reversal>> pendingByPage = excessReturns.listPendingOverflow().stream()
                .collect(groupingBy(reversal -> getPage(computeId(reversal)).number(), TreeMap::new, toList()));
        for (List<Reversal> pending : pendingByPage.values()) {
            Page page = getPage(computeId(pending.getFirst()));
            Set<Reversal> reversals = new LinkedHashSet<>(index.readPage(page));
            if (reversals.addAll(pending) && !index.tryWritePage(page, List.copyOf(reversals))) {
                pending.forEach(reversal -> excessReturns.markIncomplete(reversal.getStore()));
            }
        }
        excessReturns.clearPendingOverflow();
    }

    /** Returns the next entries in memory and on disk, until {@link ExcessReturns#isFullPage} holds. */
    List<ExcessReturn> listAfter(long afterId, int limit, ExcessFunction function) throws IOException {
        writePendingReversals();
        NavigableMap<Long, ExcessReturn> excessById = new TreeMap<>();
        excessReturns.listAfter(afterId, limit).forEach(excess -> excessById.put(excess.getId(), excess));
        for (Page page : index.listPagesFrom(getPage(afterId))) {
            NavigableMap<Long, List<Reversal>> uncheckedById = index.readPage(page).stream()
                    .collect(groupingBy(OverflowReversals::computeId, TreeMap::new, toList()));
            uncheckedById.headMap(afterId, true).clear();
            while (!uncheckedById.isEmpty()) {
                if (ExcessReturns.isFullPage(
                        excessById.headMap(uncheckedById.firstKey()).values(), limit)) {
                    return truncatePage(excessById, limit);
                }
                List<Reversal> batch = Stream.generate(uncheckedById::pollFirstEntry)
                        .limit(Math.min(limit, uncheckedById.size()))
                        .flatMap(entry -> entry.getValue().stream())
                        .toList();
                function.computeExcess(batch).forEach(excess -> excessById.put(excess.getId(), excess));
            }
        }
        return truncatePage(excessById, limit);
    }

    private static List<ExcessReturn> truncatePage(NavigableMap<Long, ExcessReturn> excessById, int limit) {
        List<ExcessReturn> entries = List.copyOf(excessById.values());
        int count = Math.min(limit, entries.size());
        while (count > 0 && ExcessReturns.isFullPage(entries.subList(0, count - 1), limit)) {
            count--;
        }
        return entries.subList(0, count);
    }

    private static Page getPage(long id) {
        return new Page(PAGE_STORE, id >>> PAGE_SHIFT);
    }

    private static long computeId(Reversal reversal) {
        return ReversedSale.computeId(
                new OriginalSale(reversal.getOriginalStore(), ReversedSale.getOriginalIdentity(reversal)));
    }
}
