package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.MergeRecord;
import com.valmere.escrow.hub.wire.SalvagedRange;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.wire.EventStamp;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Decides which of two operations in a store's history was recorded first: by their positions if those show it, and otherwise by
 * their recorded times. After a clock step the relation need not be transitive, so it cannot sort. Immutable.
 */
final class OperationOrder {
    /** The position of an operation that is not in the history. */
    static final long NO_POSITION = 0;

    private final NavigableMap<Long, SalvagedRange> rangeByAfterPosition = new TreeMap<>();

    OperationOrder(List<List<MergeRecord>> recordsByShard) {
        Map<Long, SalvagedRange> recordedRanges = new TreeMap<>();
        recordsByShard.stream()
                .flatMap(List::stream)
                .filter(MergeRecord::hasSalvagedRange)
                .map(MergeRecord::getSalvagedRange)
                .forEach(range -> recordedRanges.put(range.getAfterPosition(), range));
        Map<EventStamp, Long> lastPositionByEvent = new HashMap<>();
        for (SalvagedRange range : recordedRanges.values()) {
            addRange(
                    range,
                    Math.max(
                            range.getPredecessorPosition(),
                            lastPositionByEvent.getOrDefault(range.getPreviousEvent(), NO_POSITION)));
            if (range.hasLastEvent()) {
                lastPositionByEvent.put(range.getLastEvent(), range.getLastPosition());
            }
        }
    }

    /** Extends the previous range if {@code range} continues it, so that a lookup does not visit every page of a log. */
    private void addRange(SalvagedRange range, long predecessorPosition) {
        Map.Entry<Long, SalvagedRange> previous = rangeByAfterPosition.lastEntry();
        SalvagedRange.Builder added = previous != null
                        && previous.getValue().getLastPosition() == predecessorPosition
                        && range.getAfterPosition() == predecessorPosition
                ? previous.getValue().toBuilder().setLastPosition(range.getLastPosition())
                : range.toBuilder().setPredecessorPosition(predecessorPosition);
        rangeByAfterPosition.put(added.getAfterPosition(), added.build());
    }

    /** Returns the record for {@code block}, which has the operations of {@code page} that {@code history} lacks. Blocking. */
    static MergeRecord createRecord(DecodedPage page, PageComparison comparison, ArchivedHistory history, Block block)
            throws IOException {
        long afterPosition = block.getLastPosition() - block.getHeader().getOperationCount();
        SalvagedRange.Builder range =
                SalvagedRange.newBuilder().setAfterPosition(afterPosition).setLastPosition(afterPosition);
        if (page.isFromEventLog()) {
            long firstMissingPosition =
                    comparison.getMissingOperations().getFirst().position();
            long predecessorPosition = comparison.getPredecessorPosition();
            for (EventStamp stamp : page.source().getStampsList()) {
                long position = stamp.getPosition();
                if (position > predecessorPosition && position < firstMissingPosition) {
                    EventStamp archived = history.findLastOperation(position - 1, position);
                    if (archived.getPosition() == position && archived.getRecordedAtMs() == stamp.getRecordedAtMs()) {
                        predecessorPosition = position;
                    }
                }
            }
            range.setLastPosition(block.getLastPosition()).setPredecessorPosition(predecessorPosition);
            page.findStamp(page.header().getAfterPosition()).ifPresent(range::setPreviousEvent);
            page.findStamp(page.header().getLastPosition()).ifPresent(range::setLastEvent);
        }
        return MergeRecord.newBuilder().setSalvagedRange(range).build();
    }

    /** Returns whether {@code first} follows {@code second}. The positions decide between equal times. */
    boolean isAfter(RecordedOperation first, RecordedOperation second) {
        int order = compareOperations(first, second);
        return order == 0 ? first.position() > second.position() : order > 0;
    }

    /** Returns a negative value if {@code first} is earlier, and 0 if neither the positions nor the times show an order. */
    int compareOperations(RecordedOperation first, RecordedOperation second) {
        return isKnownPredecessor(first, second) || isKnownPredecessor(second, first)
                ? Long.compare(first.position(), second.position())
                : Long.compare(first.recordedAtMs(), second.recordedAtMs());
    }

    private boolean isKnownPredecessor(RecordedOperation earlier, RecordedOperation later) {
        long position = later.position();
        if (earlier.position() == NO_POSITION) {
            return false;
        }
        // An operation at a store's own position follows the whole history before it.
        while (position > earlier.position() && Generations.isSalvagePosition(position)) {
            Map.Entry<Long, SalvagedRange> range = rangeByAfterPosition.lowerEntry(position);
            if (range == null
                    || position > range.getValue().getLastPosition()
                    || isDerived(earlier)
                    || isDerived(later)) {
                return false;
            }
            if (earlier.position() > range.getKey()) {
                return true;
            }
            position = Math.min(range.getKey(), range.getValue().getPredecessorPosition());
        }
        return position >= earlier.position();
    }

    /** Returns whether a salvage has created {@code recorded}, so that no log has it. */
    private static boolean isDerived(RecordedOperation recorded) {
        return recorded.request().identity().till().equals(Identity.SALVAGE_TILL);
    }
}
