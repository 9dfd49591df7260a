package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.query.OperationScanner;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockChanges;
import com.valmere.escrow.protocol.wire.StockObservation;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Orders counts and salvaged operations by {@link OperationOrder}. A salvaged operation has a new position, but a later
 * count of the shelf already reflects it, and a salvaged count does not reflect the later sales. Blocking; used once.
 */
final class CountReplay {
    private final OperationOrder order;
    private final Map<Long, RecordedOperation> firstSalvagedByItem = new HashMap<>();
    private final Long2LongOpenHashMap firstTimeMsByItem = new Long2LongOpenHashMap();
    private final Long2LongOpenHashMap countTotalByItem = new Long2LongOpenHashMap();
    private final Map<Long, RecordedOperation> lastChangeByItem = new HashMap<>();
    private final LongSet reorderedItemKeys = new LongOpenHashSet();
    private final Map<Long, RecordedOperation> lastCountByItem = new HashMap<>();
    private final Map<Long, Long> stockByItem = new TreeMap<>();

    CountReplay(OperationOrder order) {
        this.order = order;
    }

    void addSalvaged(RecordedOperation salvaged) {
        for (Line line : salvaged.getLines()) {
            firstTimeMsByItem.mergeLong(line.itemKey(), salvaged.recordedAtMs(), Math::min);
            firstSalvagedByItem.merge(
                    line.itemKey(), salvaged, (first, _) -> order.isAfter(first, salvaged) ? salvaged : first);
        }
    }

    /** Returns a count with the current stock of each item that was counted at or after a salvaged operation on it. */
    List<StockObservation> computeStock(ArchiveStorage storage, List<Extent> extents) throws IOException {
        if (firstTimeMsByItem.isEmpty()) {
            return List.of();
        }
        long firstTimeMs = firstTimeMsByItem.values().longStream().min().orElseThrow();
        OperationScanner scanner = new OperationScanner(storage);
        scanner.scanSince(extents, firstTimeMs, this::addIfLastCount);
        if (!lastCountByItem.isEmpty()) {
            scanner.scanSince(extents, firstTimeMs, this::addLaterChanges);
        }
        return stockByItem.entrySet().stream()
                .map(stock -> StockObservation.newBuilder()
                        .setKey(stock.getKey())
                        .setIsCount(true)
                        .setQuantity(stock.getValue())
                        .setRecordedAtMs(Objects.requireNonNull(lastCountByItem.get(stock.getKey()))
                                .recordedAtMs())
                        .setReplayedSinceMs(firstTimeMsByItem.get(stock.getKey().longValue()))
                        .build())
                .toList();
    }

    /**
     * Returns how many counts of the item {@link #computeStock} found at or after a salvaged operation on it, or {@link
     * Long#MAX_VALUE} if one has a position after an operation that it preceded, so that no report may keep them.
     */
    long getCountTotal(long itemKey) {
        return reorderedItemKeys.contains(itemKey) ? Long.MAX_VALUE : countTotalByItem.get(itemKey);
    }

    private void addIfLastCount(RecordedOperation recorded) {
        if (recorded.request().operation() instanceof Operation.Count(List<Line> lines, _, _)) {
            for (Line line : lines) {
                long key = line.itemKey();
                RecordedOperation firstSalvaged = firstSalvagedByItem.get(key);
                if (firstSalvaged == null || order.compareOperations(recorded, firstSalvaged) < 0) {
                    continue;
                }
                firstTimeMsByItem.mergeLong(key, recorded.recordedAtMs(), Math::min);
                countTotalByItem.addTo(key, 1);
                if (order.isAfter(lastChangeByItem.getOrDefault(key, recorded), recorded)) {
                    reorderedItemKeys.add(key);
                }
                if (!order.isAfter(lastCountByItem.getOrDefault(key, recorded), recorded)) {
                    lastCountByItem.put(key, recorded);
                    stockByItem.put(key, line.quantity());
                }
            }
        }
        StockChanges.forEachChange(
                recorded,
                (key, _) -> lastChangeByItem.merge(
                        key, recorded, (last, _) -> order.isAfter(recorded, last) ? recorded : last));
    }

    private void addLaterChanges(RecordedOperation recorded) {
        StockChanges.forEachChange(recorded, (key, change) -> {
            if (order.isAfter(recorded, lastCountByItem.getOrDefault(key, recorded))) {
                stockByItem.merge(key, change, Math::addExact);
            }
        });
    }
}
