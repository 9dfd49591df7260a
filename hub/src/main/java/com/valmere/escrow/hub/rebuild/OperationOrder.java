package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.MergedHistory;
import com.valmere.escrow.hub.wire.OperationMove;
import com.valmere.escrow.hub.wire.SalvagedRange;
import com.valmere.escrow.protocol.RecordedOperation;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Orders a store's history by generation, without recorded times. A salvaged operation directly follows its <em>anchor</em>: the
 * last position of a store's own log that its log shares with the history. The operations of a log that recorded after a rollback
 * end their generation instead. An operation that several logs have recorded takes effect at the earliest of them. Immutable.
 */
final class OperationOrder {
    /** {@code logPosition} and {@code recordedAtMs} are 0 unless the operation is moved, and {@code position} is that of its predecessor. */
    private record SortKey(long anchor, long position, long logPosition, long recordedAtMs) {
        static final Comparator<SortKey> COMPARATOR = Comparator.comparingLong(SortKey::anchor)
                .thenComparingLong(SortKey::position)
                .thenComparingLong(SortKey::logPosition)
                .thenComparingLong(SortKey::recordedAtMs);

        SortKey(OperationMove move) {
            this(move.getAnchor(), move.getPredecessorPosition(), move.getLogPosition(), move.getRecordedAtMs());
        }
    }

    private final Map<Long, List<OperationMove>> movesByPosition;
    private final NavigableMap<Long, SalvagedRange> rangeByAfterPosition = new TreeMap<>();
    private final Map<Long, Long> anchorByAfterPosition = new HashMap<>();

    OperationOrder(MergedHistory history) {
        listRanges(history).values().forEach(this::addRange);
        movesByPosition = Stream.concat(history.getReplayedMovesList().stream(), history.getPendingMovesList().stream())
                .collect(Collectors.groupingBy(OperationMove::getPosition));
    }

    /** A range is recorded before its block is appended, so a later one with the same or an earlier start replaces it. */
    static NavigableMap<Long, SalvagedRange> listRanges(MergedHistory history) {
        NavigableMap<Long, SalvagedRange> ranges = new TreeMap<>();
        history.getSalvagedRangesList().forEach(range -> {
            ranges.tailMap(range.getAfterPosition()).clear();
            ranges.put(range.getAfterPosition(), range);
        });
        return ranges;
    }

    /** Extends the previous range if {@code range} continues it, so that a lookup does not visit every page of a log. */
    private void addRange(SalvagedRange range) {
        Map.Entry<Long, SalvagedRange> previous = rangeByAfterPosition.lastEntry();
        long predecessorPosition = range.getPredecessorPosition();
        if (previous != null
                && previous.getValue().getLastPosition() == predecessorPosition
                && previous.getValue().getIsLatestBranch() == range.getIsLatestBranch()
                && range.getAfterPosition() == predecessorPosition) {
            rangeByAfterPosition.put(
                    previous.getKey(),
                    previous.getValue().toBuilder()
                            .setLastPosition(range.getLastPosition())
                            .build());
            return;
        }
        long anchor = getAnchor(predecessorPosition);
        rangeByAfterPosition.put(range.getAfterPosition(), range);
        anchorByAfterPosition.put(
                range.getAfterPosition(), range.getIsLatestBranch() ? getGenerationEnd(anchor) : anchor);
    }

    /** Returns a position after all those that a store records in the generation of {@code position}. */
    static long getGenerationEnd(long position) {
        return Generations.getSalvageStart(Generations.getGenerationStart(position));
    }

    /** Returns {@code position} itself unless a salvage of format version 4 has appended it. */
    long getAnchor(long position) {
        return findRange(position)
                .map(range -> anchorByAfterPosition.get(range.getAfterPosition()))
                .orElse(position);
    }

    /** Returns the anchor after which the history may have operations that are concurrent with the one at {@code position}. */
    long getForkAnchor(long position) {
        return findRange(position)
                .map(range -> getAnchor(range.getPredecessorPosition()))
                .orElse(position);
    }

    Set<Long> getMovedPositions() {
        return movesByPosition.keySet();
    }

    /** Returns the positions after which a branch starts or ends, or a moved operation takes effect. */
    List<Long> listBoundaries() {
        return Stream.concat(
                        rangeByAfterPosition.values().stream()
                                .flatMap(range -> Stream.of(
                                        range.getAfterPosition(),
                                        range.getLastPosition(),
                                        range.getPredecessorPosition())),
                        movesByPosition.values().stream()
                                .flatMap(List::stream)
                                .flatMap(move -> Stream.of(move.getAnchor(), move.getPredecessorPosition())))
                .toList();
    }

    Comparator<RecordedOperation> createComparator() {
        return Comparator.comparing(this::getSortKey, SortKey.COMPARATOR)
                .thenComparingLong(RecordedOperation::position);
    }

    /** Like {@link #getAnchor}, but follows the earliest move of {@code recorded}. */
    long getReplayAnchor(RecordedOperation recorded) {
        return getSortKey(recorded).anchor();
    }

    boolean isMoved(RecordedOperation recorded) {
        return getSortKey(recorded).logPosition() != 0;
    }

    /** Returns the time of {@code recorded} in the log that determines its index. */
    long getReplayTimeMs(RecordedOperation recorded) {
        long movedAtMs = getSortKey(recorded).recordedAtMs();
        return movedAtMs == 0 ? recorded.recordedAtMs() : movedAtMs;
    }

    /** Returns the move, without its operation, of a request of {@code recordedAtMs} that directly follows {@code predecessor}. */
    OperationMove createMoveAfter(RecordedOperation predecessor, long recordedAtMs) {
        SortKey key = getSortKey(predecessor);
        return OperationMove.newBuilder()
                .setAnchor(key.anchor())
                .setPredecessorPosition(key.position())
                .setLogPosition(key.logPosition())
                .setRecordedAtMs(Math.max(key.recordedAtMs(), recordedAtMs))
                .build();
    }

    /** Returns whether {@code move} precedes the present index of its operation {@code recorded}. */
    boolean isEarlier(OperationMove move, RecordedOperation recorded) {
        return SortKey.COMPARATOR.compare(new SortKey(move), getSortKey(recorded)) < 0;
    }

    private SortKey getSortKey(RecordedOperation recorded) {
        SortKey key = new SortKey(getAnchor(recorded.position()), recorded.position(), 0, 0);
        for (OperationMove move : movesByPosition.getOrDefault(recorded.position(), List.of())) {
            if (SortKey.COMPARATOR.compare(new SortKey(move), key) < 0
                    && move.getIdentityHash() == recorded.request().identity().computeHash()) {
                key = new SortKey(move);
            }
        }
        return key;
    }

    /** Returns whether the operations at the two positions are on different branches of one generation, so that no log orders them. */
    boolean areConcurrent(long position, long otherPosition) {
        return Generations.isSameGeneration(getAnchor(position), getAnchor(otherPosition))
                && !isAncestor(Math.min(position, otherPosition), Math.max(position, otherPosition));
    }

    /** Returns whether the log that recorded the operation at {@code laterPosition} had the one at {@code earlierPosition}. */
    boolean isAncestor(long earlierPosition, long laterPosition) {
        long position = laterPosition;
        for (Optional<SalvagedRange> range = findRange(position); range.isPresent(); range = findRange(position)) {
            if (earlierPosition > range.get().getAfterPosition()) {
                return earlierPosition <= position;
            }
            position = Math.min(range.get().getAfterPosition(), range.get().getPredecessorPosition());
        }
        return position >= earlierPosition;
    }

    private Optional<SalvagedRange> findRange(long position) {
        return Optional.ofNullable(rangeByAfterPosition.lowerEntry(position))
                .map(Map.Entry::getValue)
                .filter(range -> position <= range.getLastPosition());
    }
}
