package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.MergedHistory;
import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.hub.wire.OperationMove;
import com.valmere.escrow.hub.wire.RevisedRange;
import com.valmere.escrow.hub.wire.StockRecordView;
import com.valmere.escrow.hub.wire.UncertainItem;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockOutcome;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.KeySums;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Derives how one shard's stock sums change because operations enter a store's history out of order: a later count already reflects
 * a salvaged sale, and a salvaged count does not reflect the later sales. Blocking; used once.
 */
final class StockRevision {
    private record GapChange(MergedRange before, MergedRange after) {}

    private final OperationOrder order;
    private final OperationOrder previousOrder;
    private final ArchivedHistory history;
    private final LongPredicate isOwnKey;
    private final long prunedPosition;
    private final List<RevisedRange> revisedRanges;
    private final LongSet newPositions = new LongOpenHashSet();
    private final Set<Long> keys = new TreeSet<>();
    private final List<GapChange> gaps = new ArrayList<>();
    private final List<Long> boundaries = new ArrayList<>();
    private final List<UncertainItem> uncertainItems = new ArrayList<>();

    /** The counts, deliveries and write-offs that new operations correct, void or rebook. The replay must cover them. */
    private final Set<Identity> revisedIdentities = new HashSet<>();

    /** The replay covers the operations with this anchor or a later one. */
    private long minAnchor = Long.MAX_VALUE;

    /** No operation through this position is new. */
    private long oldPosition = Long.MAX_VALUE;

    private LongPredicate isNewPosition = newPositions::contains;

    StockRevision(MergedBranches shard, ArchivedHistory history, LongPredicate isOwnKey) throws IOException {
        MergedHistory merged = shard.getMergedHistory();
        prunedPosition = history.findPrunedPosition();
        this.revisedRanges = merged.getRevisedRangesList().stream()
                .filter(range -> range.getLastPosition() > prunedPosition)
                .toList();
        this.order = new OperationOrder(merged);
        this.previousOrder =
                new OperationOrder(merged.toBuilder().clearPendingMoves().build());
        this.history = history;
        this.isOwnKey = isOwnKey;
        NavigableSet<Long> movedPositions = merged.getPendingMovesList().stream()
                .map(OperationMove::getPosition)
                .collect(Collectors.toCollection(TreeSet::new));
        history.scanBlocks(
                movedPositions.isEmpty() ? Long.MAX_VALUE : movedPositions.first() - 1,
                header -> !movedPositions
                        .subSet(header.getAfterPosition(), false, header.getLastPosition(), true)
                        .isEmpty(),
                recorded -> {
                    if (movedPositions.contains(recorded.position())) {
                        addRevisedOriginals(recorded);
                        addReplays(recorded, order.getReplayAnchor(recorded));
                    }
                });
    }

    /** Returns those of {@code items} that the store has not counted since. */
    static List<UncertainItem> selectUncounted(List<UncertainItem> items, ArchivedHistory history) throws IOException {
        Map<Long, UncertainItem> itemByKey = new TreeMap<>();
        items.forEach(item -> itemByKey.put(item.getKey(), item));
        long minPosition =
                items.stream().mapToLong(UncertainItem::getPosition).min().orElse(Long.MAX_VALUE);
        BiConsumer<Long, Long> countVisitor = (key, position) -> itemByKey.computeIfPresent(
                key,
                (_, item) -> position > item.getPosition() && !Generations.isSalvagePosition(position) ? null : item);
        for (BlockHeader header : history.storage().readHeaders(history.selectExtents(minPosition, Long.MAX_VALUE))) {
            header.getPrunedCountsList().forEach(count -> countVisitor.accept(count.getKey(), count.getPosition()));
        }
        Predicate<BlockHeader> mayHaveCount = header ->
                !itemByKey.isEmpty() && (!header.hasIndex() || header.getIndex().getHasCount());
        history.scanBlocks(minPosition, mayHaveCount, recorded -> {
            if (recorded.request().operation() instanceof Operation.Count count) {
                count.lines().forEach(line -> countVisitor.accept(line.itemKey(), recorded.position()));
            }
        });
        return List.copyOf(itemByKey.values());
    }

    /** Adds an operation whose recorded sums the shard gets from this rebuild, or has in a gap. */
    void addOperation(RecordedOperation recorded) {
        newPositions.add(recorded.position());
        oldPosition = Math.min(oldPosition, recorded.position() - 1);
        if (Generations.isSalvagePosition(recorded.position())) {
            addRevisedOriginals(recorded);
        }
        // A count from before format version 4 has no recorded difference.
        if (Generations.isSalvagePosition(recorded.position())
                || (recorded.request().operation() instanceof Operation.Count
                        && recorded.stock().isEmpty())) {
            addReplays(recorded, order.getForkAnchor(recorded.position()));
        }
    }

    /**
     * Makes the replays cover the whole history of the items of {@code request}, which {@code move} orders. Replaces all other additions.
     *
     * @param reconciledPosition the shard's sums lack the operations after it
     */
    void addRequest(RecordedOperation request, OperationMove move, List<MergedRange> ranges, long reconciledPosition) {
        addReplays(request, 0);
        ranges.forEach(range -> addGap(range, range));
        boundaries.addAll(List.of(move.getAnchor(), move.getPredecessorPosition()));
        oldPosition = reconciledPosition;
        isNewPosition = position -> position > reconciledPosition;
    }

    private void addRevisedOriginals(RecordedOperation recorded) {
        if (recorded.request().operation() instanceof Operation.VoidSale(Identity original)
                && recorded.stock().voidedMovement() != null) {
            revisedIdentities.add(original);
        }
        if (recorded.stock().replaces() != null) {
            revisedIdentities.add(recorded.stock().replaces());
        }
        recorded.stock().countedLines().stream()
                .map(StockOutcome.CountedLine::corrects)
                .filter(Objects::nonNull)
                .forEach(revisedIdentities::add);
    }

    private void addReplays(RecordedOperation recorded, long anchor) {
        recorded.getLines().stream().map(Line::itemKey).filter(isOwnKey::test).forEach(key -> {
            keys.add(key);
            minAnchor = Math.min(minAnchor, anchor);
        });
    }

    List<Long> listKeys() {
        return List.copyOf(keys);
    }

    long getMinAnchor() {
        return minAnchor;
    }

    long getOldPosition() {
        return oldPosition;
    }

    OperationOrder getOrder() {
        return order;
    }

    /** Returns the positions after which a replay may insert an operation. */
    List<Long> listBoundaries() {
        return Stream.concat(boundaries.stream(), order.listBoundaries().stream())
                .toList();
    }

    /** Returns an empty replay if {@link #listKeys} has {@code key}. */
    Optional<ItemReplay> createReplay(long key) {
        return keys.contains(key)
                ? Optional.of(new ItemReplay(key, previousOrder, order, isNewPosition, minAnchor))
                : Optional.empty();
    }

    /** Adds a range before and after this rebuild. Must follow the last {@link #addOperation}. */
    void addGap(MergedRange before, MergedRange after) {
        long position = before.getLastPosition();
        if (!before.getGapSums().equals(after.getGapSums())) {
            minAnchor = Math.min(minAnchor, position);
        }
        gaps.add(new GapChange(before, after));
        boundaries.addAll(List.of(position - 1, position));
    }

    /** Passes the gaps and the covered {@link RevisedRange}s to those of this shard's items that {@code replayByKey} has. */
    void addShardSums(Map<Long, ItemReplay> replayByKey) {
        LongFunction<Optional<ItemReplay>> findReplay =
                key -> Optional.ofNullable(replayByKey.get(key)).filter(_ -> keys.contains(key));
        revisedRanges.stream()
                .filter(range -> range.getMinAnchor() >= minAnchor)
                .forEach(range -> KeySumsReader.forEach(
                        range.getSums(),
                        sum -> findReplay.apply(sum.key).ifPresent(replay -> replay.addRevision(sum))));
        for (GapChange gap : gaps) {
            long position = gap.before().getLastPosition();
            KeySumsReader.forEach(
                    gap.before().getGapSums(),
                    sum -> findReplay.apply(sum.key).ifPresent(replay -> replay.addGapBefore(position, sum)));
            KeySumsReader.forEach(
                    gap.after().getGapSums(),
                    sum -> findReplay.apply(sum.key).ifPresent(replay -> replay.addGapAfter(position, sum)));
        }
    }

    /**
     * Makes the replays cover the operations that the new ones correct or void, and each {@link RevisedRange} of their items either
     * wholly or not at all. Must follow the last {@link #addOperation}.
     */
    void coverRevisedOperations() throws IOException {
        if (!keys.isEmpty()) {
            history.scanIdentities(
                    revisedIdentities, revised -> minAnchor = Math.min(minAnchor, order.getReplayAnchor(revised)));
        }
        for (RevisedRange range : revisedRanges.reversed()) {
            if (range.getLastPosition() >= minAnchor && range.getMinAnchor() < minAnchor) {
                KeySumsReader.forEach(
                        range.getSums(), sum -> minAnchor = keys.contains(sum.key) ? range.getMinAnchor() : minAnchor);
            }
        }
    }

    /** Returns the shard's ranges after this rebuild. {@code sums} is the result of {@link #computeSums}. */
    List<RevisedRange> listRevisedRanges(KeySums sums) {
        List<RevisedRange> ranges = new ArrayList<>(revisedRanges);
        if (sums.getKeyCount() > 0) {
            ranges.add(RevisedRange.newBuilder()
                    .setMinAnchor(minAnchor)
                    .setLastPosition(history.getPosition())
                    .setSums(sums)
                    .build());
        }
        return ranges;
    }

    /** Returns what the shard must add to the recorded sums. {@code records} are its current ones of {@link #listKeys}. */
    KeySums computeSums(List<StockRecordView> records, ReplayLoader replays) throws IOException {
        NetSums sums = new NetSums(isOwnKey);
        long uncountedPosition = keys.isEmpty() ? 0 : findUncountedPosition();
        Map<Long, StockRecordView> recordByKey =
                records.stream().collect(Collectors.toMap(StockRecordView::getKey, record -> record));
        for (long key : keys) {
            ItemReplay replay = replays.loadReplay(key);
            replay.computeEffects(recordByKey.getOrDefault(key, StockRecordView.getDefaultInstance()), sums::addEffect);
            if (replay.isUncertain(prunedPosition, uncountedPosition)) {
                uncertainItems.add(UncertainItem.newBuilder()
                        .setKey(key)
                        .setPosition(history.getPosition())
                        .build());
            }
        }
        return sums.build();
    }

    /** Returns the items that stay uncertain of {@code earlierItems}, and those of {@link #computeSums}. */
    List<UncertainItem> listUncertainItems(List<UncertainItem> earlierItems) throws IOException {
        return selectUncounted(
                Stream.concat(earlierItems.stream(), uncertainItems.stream()).toList(), history);
    }

    /** Returns the position through which the history has been pruned without its counts. */
    private long findUncountedPosition() throws IOException {
        return history.readPrunedHeaders().stream()
                .mapToLong(header ->
                        header.hasCountedAfterPosition() ? header.getCountedAfterPosition() : header.getLastPosition())
                .reduce(0, Math::max);
    }
}
