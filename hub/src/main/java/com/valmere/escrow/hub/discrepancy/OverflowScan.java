package com.valmere.escrow.hub.discrepancy;

import com.valmere.escrow.hub.discrepancy.ReversalIndex.Page;
import com.valmere.escrow.hub.wire.ExcessReturn;
import com.valmere.escrow.hub.wire.Reversal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * One read of the excess returns in memory and in {@link OverflowReversals}, in bounded memory. A sale with more reversals than
 * a page of the index holds has an entry for each page, under consecutive ids. Each has the excess that its reversals add to
 * those of the earlier pages, so a page that the sale covers has none. Blocking.
 */
final class OverflowScan {
    /** The ids that follow a sale's are reserved for its further entries. */
    private static final long MAX_SALE_ENTRY_COUNT = 1 << 20;

    interface SaleLoader {
        /** Returns the sales of {@code overflow}, each together with its reversals that have not overflowed. */
        List<ReversedSale> loadSales(List<Reversal> overflow) throws IOException;
    }

    private final OverflowReversals overflow;
    private final SaleLoader loader;
    private final long afterId;
    private final int limit;
    private final NavigableMap<Long, ExcessReturn> excessById = new TreeMap<>();

    OverflowScan(OverflowReversals overflow, SaleLoader loader, long afterId, int limit) {
        this.overflow = overflow;
        this.loader = loader;
        this.afterId = afterId;
        this.limit = limit;
    }

    /** Returns the entries after {@code afterId}, until {@link ExcessReturns#isFullPage} holds. */
    List<ExcessReturn> listEntries() throws IOException {
        overflow.writePendingReversals();
        overflow.excessReturns().listAfter(afterId, limit).forEach(excess -> excessById.put(excess.getId(), excess));
        long firstSaleId = afterId - MAX_SALE_ENTRY_COUNT;
        int bucket = OverflowReversals.getBucket(firstSaleId);
        while (bucket < OverflowReversals.BUCKET_COUNT && scanBucket(overflow.listPages(bucket), firstSaleId)) {
            bucket++;
        }
        List<ExcessReturn> entries = List.copyOf(excessById.values());
        int count = Math.min(limit, entries.size());
        while (count > 0 && ExcessReturns.isFullPage(entries.subList(0, count - 1), limit)) {
            count--;
        }
        return entries.subList(0, count);
    }

    /** Returns whether the result has room for the entries of later buckets. */
    private boolean scanBucket(List<Page> pages, long firstSaleId) throws IOException {
        for (SaleBatch batch = readBatch(pages, firstSaleId);
                !batch.reversalsById.isEmpty();
                batch = readBatch(pages, batch.reversalsById.lastKey() + 1)) {
            long firstId = batch.reversalsById.firstKey();
            if (isFullBefore(firstId)) {
                return false;
            }
            if (batch.isOversized()) {
                scanOversizedSale(pages, firstId);
            } else {
                for (ReversedSale sale : loader.loadSales(batch.reversalsById.values().stream()
                        .flatMap(List::stream)
                        .toList())) {
                    addEntry(sale, ReversedSale.computeId(sale.original()));
                }
            }
            if (batch.lastAdmittedId == Long.MAX_VALUE) {
                break;
            }
        }
        return true;
    }

    private SaleBatch readBatch(List<Page> pages, long firstSaleId) throws IOException {
        SaleBatch batch = new SaleBatch();
        for (Page page : pages) {
            for (Reversal reversal : overflow.index().readPage(page)) {
                long saleId = OverflowReversals.computeSaleId(reversal);
                if (saleId >= firstSaleId) {
                    batch.addReversal(saleId, reversal);
                }
            }
        }
        return batch;
    }

    private void scanOversizedSale(List<Page> pages, long saleId) throws IOException {
        ReversedSale previous = null;
        Set<Reversal> firstReversals = new HashSet<>();
        long entryId = saleId;
        for (int i = 0; i < pages.size() && !isFullBefore(entryId); i++) {
            List<Reversal> reversals = overflow.index().readPage(pages.get(i)).stream()
                    .filter(reversal -> OverflowReversals.computeSaleId(reversal) == saleId)
                    .toList();
            for (ReversedSale loaded : loader.loadSales(reversals)) {
                if (previous == null) {
                    firstReversals.addAll(loaded.reversals());
                    previous = loaded;
                } else {
                    // Each load repeats the reversals that have not overflowed.
                    previous = previous.withNextReversals(loaded.reversals().stream()
                            .filter(reversal -> !firstReversals.contains(reversal))
                            .toList());
                }
                addEntry(previous, entryId++);
            }
        }
    }

    private void addEntry(ReversedSale sale, long id) {
        ExcessReturn excess = id > afterId ? sale.computeExcess() : null;
        if (excess != null) {
            ExcessReturn.Builder entry = excess.toBuilder().setId(id);
            // A reader needs only the lines of the excess. Those of the reversals could double the message's size.
            entry.getReversalsBuilderList()
                    .forEach(reversal -> reversal.clearItemKeys().clearQuantities());
            excessById.put(id, entry.build());
        }
    }

    private boolean isFullBefore(long id) {
        return ExcessReturns.isFullPage(excessById.headMap(id).values(), limit);
    }

    /** The reversals of at most {@code limit} sales with the lowest ids, within the size of one page of the index. */
    private final class SaleBatch {
        final NavigableMap<Long, List<Reversal>> reversalsById = new TreeMap<>();
        long lastAdmittedId = Long.MAX_VALUE;
        private long sizeBytes;

        void addReversal(long saleId, Reversal reversal) {
            if (saleId > lastAdmittedId || (isOversized() && saleId == reversalsById.firstKey())) {
                return;
            }
            reversalsById.computeIfAbsent(saleId, _ -> new ArrayList<>()).add(reversal);
            sizeBytes += reversal.getSerializedSize();
            while (reversalsById.size() > 1 && (reversalsById.size() > limit || isOversized())) {
                Map.Entry<Long, List<Reversal>> evicted = reversalsById.pollLastEntry();
                lastAdmittedId = evicted.getKey() - 1;
                sizeBytes -= evicted.getValue().stream()
                        .mapToLong(Reversal::getSerializedSize)
                        .sum();
            }
        }

        /** Returns whether the batch is a single sale whose reversals exceed its size, so that it lacks some. */
        boolean isOversized() {
            return sizeBytes > ReversalIndex.MAX_PAGE_SIZE_BYTES;
        }
    }
}
