package com.valmere.escrow.store.statistics;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.RefusedItems;
import com.valmere.escrow.protocol.ShortageCauses;
import com.valmere.escrow.protocol.wire.RefusedItem;
import com.valmere.escrow.protocol.wire.SaleStatistics;
import com.valmere.escrow.protocol.wire.ShortageCause;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.Shortage;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Counts sales and their refusals by the hour of their {@code recorded_at}, for 24 hours. */
final class RecentSales {
    private static final int HOUR_COUNT = 24;

    private static final class Bucket {
        final long hour;
        final long[] refusedCounts = new long[ShortageCauses.ALL.size()];
        final FrequentItems shortItems = new FrequentItems();
        long saleCount;

        Bucket(long hour) {
            this.hour = hour;
        }
    }

    private final Bucket[] buckets =
            Stream.generate(() -> new Bucket(0)).limit(HOUR_COUNT).toArray(Bucket[]::new);

    static boolean isSale(Outcome outcome) {
        return outcome.getRequest().getType() == EncodedRequest.Type.TYPE_SALE;
    }

    static boolean isRecent(Outcome outcome, long nowMs) {
        return isInWindow(getHour(outcome.getRecordedAtMs()), nowMs);
    }

    void addSale(Outcome sale) {
        long hour = getHour(sale.getRecordedAtMs());
        int index = Math.floorMod(hour, HOUR_COUNT);
        if (buckets[index].hour != hour) {
            buckets[index] = new Bucket(hour);
        }
        Bucket bucket = buckets[index];
        bucket.saleCount++;
        List<Shortage> shortages = sale.getRefusal().getShortagesList();
        if (!shortages.isEmpty()) {
            bucket.refusedCounts[shortages.getFirst().getCauseValue()]++;
            shortages.stream().mapToLong(Shortage::getKey).filter(Keys::isItem).forEach(bucket.shortItems::addKey);
        }
    }

    SaleStatistics.Builder summarizeSales(long nowMs, LongFunction<Optional<String>> skuOfKey) {
        List<Bucket> recent = Stream.of(buckets)
                .filter(bucket -> isInWindow(bucket.hour, nowMs))
                .toList();
        SaleStatistics.Builder statistics = SaleStatistics.newBuilder()
                .setSaleCount(
                        recent.stream().mapToLong(bucket -> bucket.saleCount).sum());
        for (ShortageCause cause : ShortageCauses.ALL) {
            statistics.addRefusedCounts(recent.stream()
                    .mapToLong(bucket -> bucket.refusedCounts[cause.getNumber()])
                    .sum());
        }
        // A hub of release 0.3.0 drops statistics with this cause, which no store of its version can give.
        int lastIndex = ShortageCause.SHORTAGE_CAUSE_NOT_IN_STORE_VALUE;
        if (statistics.getRefusedCounts(lastIndex) == 0) {
            List<Long> counts = List.copyOf(statistics.getRefusedCountsList().subList(0, lastIndex));
            statistics.clearRefusedCounts().addAllRefusedCounts(counts);
        }
        Long2LongOpenHashMap countByKey = new Long2LongOpenHashMap();
        recent.forEach(bucket -> bucket.shortItems.addCountsTo(countByKey));
        LongHeapPriorityQueue keys = new LongHeapPriorityQueue(
                countByKey.keySet().toLongArray(),
                (first, second) -> Long.compare(countByKey.get(second), countByKey.get(first)));
        while (!keys.isEmpty() && statistics.getRefusedItemsCount() < RefusedItems.MAX_COUNT_PER_STORE) {
            long key = keys.dequeueLong();
            skuOfKey.apply(key)
                    .ifPresent(sku -> statistics.addRefusedItems(RefusedItem.newBuilder()
                            .setSku(sku)
                            .setRefusedCount(countByKey.get(key))
                            .setStoreCount(1)));
        }
        return statistics;
    }

    private static boolean isInWindow(long hour, long nowMs) {
        return hour <= getHour(nowMs) && hour > getHour(nowMs) - HOUR_COUNT;
    }

    private static long getHour(long unixTimeMs) {
        return TimeUnit.MILLISECONDS.toHours(unixTimeMs);
    }
}
