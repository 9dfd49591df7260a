package com.valmere.escrow.hub.ledger.settlement;

import com.valmere.escrow.hub.wire.BacklogRange;
import com.valmere.escrow.hub.wire.StockImage;
import com.valmere.escrow.protocol.wire.Report;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.util.ArrayList;
import java.util.List;

/** The positions of each store's backlogs, which tell whether a void takes back a backlog sale. */
final class BacklogRanges {
    /** For each store. The two oldest ranges are joined. */
    private static final int MAX_RANGE_COUNT = 64;

    private final Int2ObjectSortedMap<List<BacklogRange>> rangesByStore = new Int2ObjectAVLTreeMap<>();

    void addReport(int store, Report report) {
        long after = report.getStartPosition();
        if (report.getEndPosition() <= after) {
            return;
        }
        List<BacklogRange> ranges = rangesByStore.computeIfAbsent(store, _ -> new ArrayList<>());
        // A rebuilt store can use positions again.
        while (!ranges.isEmpty() && ranges.getLast().getLast() >= after) {
            after = Math.min(after, ranges.removeLast().getAfter());
        }
        ranges.add(BacklogRange.newBuilder()
                .setStore(store)
                .setAfter(after)
                .setLast(report.getEndPosition())
                .build());
        if (ranges.size() > MAX_RANGE_COUNT) {
            long oldestAfter = ranges.removeFirst().getAfter();
            ranges.set(0, ranges.getFirst().toBuilder().setAfter(oldestAfter).build());
        }
    }

    boolean includesPosition(int store, long position) {
        return rangesByStore.getOrDefault(store, List.of()).stream()
                .anyMatch(range -> range.getAfter() < position && position <= range.getLast());
    }

    void saveTo(StockImage.Builder image) {
        rangesByStore.values().forEach(image::addAllBacklogRanges);
    }

    void restoreFrom(StockImage image) {
        image.getBacklogRangesList()
                .forEach(range -> rangesByStore
                        .computeIfAbsent(range.getStore(), _ -> new ArrayList<>())
                        .add(range));
    }
}
