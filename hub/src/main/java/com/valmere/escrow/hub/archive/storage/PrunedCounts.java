package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockOutcome;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.PrunedCount;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** Keeps each item's last count in a pruned block, so that a later salvage knows which of its operations a count reflects. */
final class PrunedCounts {
    /** About 400 kB of a header. */
    private static final int MAX_ITEM_COUNT = 16_384;

    private PrunedCounts() {}

    /** Adds the counts of {@code extents} to the {@code header} of the block that replaces them. Blocking. */
    static BlockHeader.Builder addCounts(BlockHeader.Builder header, ArchiveStorage storage, List<Extent> extents)
            throws IOException {
        SequencedMap<Long, PrunedCount> countByKey = new LinkedHashMap<>();
        long countedAfterPosition = extents.getFirst().afterPosition();
        for (Extent extent : extents) {
            BlockHeader deleted = storage.readHeader(extent);
            deleted.getPrunedCountsList().forEach(count -> countByKey.putLast(count.getKey(), count));
            if (!ArchivedIdentities.tryReadOperations(
                    storage, extent, deleted, recorded -> addOperation(countByKey, recorded))) {
                countedAfterPosition = deleted.hasCountedAfterPosition()
                        ? Math.max(countedAfterPosition, deleted.getCountedAfterPosition())
                        : extent.lastPosition();
            }
        }
        while (countByKey.size() > MAX_ITEM_COUNT) {
            countedAfterPosition = Math.max(
                    countedAfterPosition, countByKey.pollFirstEntry().getValue().getPosition());
        }
        return header.addAllPrunedCounts(countByKey.values()).setCountedAfterPosition(countedAfterPosition);
    }

    private static void addOperation(SequencedMap<Long, PrunedCount> countByKey, RecordedOperation recorded) {
        if (!(recorded.request().operation() instanceof Operation.Count count)) {
            return;
        }
        List<StockOutcome.CountedLine> countedLines = recorded.stock().countedLines();
        for (int index = 0; index < count.lines().size(); index++) {
            Line line = count.lines().get(index);
            StockOutcome.CountedLine counted = countedLines.isEmpty()
                    ? new StockOutcome.CountedLine(0, recorded.recordedAtMs(), null, 0)
                    : countedLines.get(index);
            PrunedCount last = countByKey.get(line.itemKey());
            if (counted.corrects() == null) {
                countByKey.putLast(
                        line.itemKey(),
                        PrunedCount.newBuilder()
                                .setKey(line.itemKey())
                                .setPosition(recorded.position())
                                .setQuantity(line.quantity())
                                .setDifference(counted.difference())
                                .setOrdered(counted.ordered())
                                .setEffectiveAtMs(counted.effectiveAtMs())
                                .build());
            } else if (last != null && last.getEffectiveAtMs() == counted.effectiveAtMs()) {
                countByKey.put(
                        line.itemKey(),
                        last.toBuilder()
                                .setQuantity(line.quantity())
                                .setDifference(last.getDifference() + counted.difference())
                                .build());
            }
        }
    }
}
