package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.MergedHistory;
import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.hub.wire.OperationMove;
import com.valmere.escrow.hub.wire.StockRecordView;
import com.valmere.escrow.hub.wire.UncertainItem;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockOutcome;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.KeySums;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Derives how one shard's stock sums change because operations enter a store's history out of order: a later count already reflects
 * a salvaged sale, and a salvaged count does not reflect the later sales. Blocking; used once.
 */
final class StockRevision {
    private final OperationOrder order;
    private final OperationOrder previousOrder;
    private final ArchivedHistory history;
    private final LongPredicate isOwnKey;
    private final long prunedPosition;
    private final LongSet newPositions = new LongOpenHashSet();
    private final Map<Long, ItemReplay> replayByKey = new TreeMap<>();
    private final List<UncertainItem> uncertainItems = new ArrayList<>();

    /** The counts, deliveries and write-offs that new operations correct or void. The replay must cover them. */
    private final Set<Identity> revisedIdentities = new HashSet<>();

    /** The replay covers the operations with this anchor or a later one. */
    private long minAnchor = Long.MAX_VALUE;

    StockRevision(MergedBranches shard, ArchivedHistory history, LongPredicate isOwnKey) throws IOException {
        MergedHistory merged = shard.getMergedHistory();
        prunedPosition = history.findPrunedPosition();
        this.order = new OperationOrder(merged);
        this.previousOrder =
                new OperationOrder(merged.toBuilder().clearPendingMoves().build());
        this.history = history;
        this.isOwnKey = isOwnKey;
        Set<Long> movedPositions = merged.getPendingMovesList().stream()
                .map(OperationMove::getPosition)
                .collect(Collectors.toSet());
        if (!movedPositions.isEmpty()) {
            history.scanOperations(Collections.min(movedPositions) - 1, recorded -> {
                if (movedPositions.contains(recorded.position())) {
                    addRevisedOriginals(recorded);
                    addReplays(recorded, order.getReplayAnchor(recorded));
                }
            });
        }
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
        history.scanOperations(minPosition, recorded -> {
            if (recorded.request().operation() instanceof Operation.Count count) {
                count.lines().forEach(line -> countVisitor.accept(line.itemKey(), recorded.position()));
            }
        });
        return List.copyOf(itemByKey.values());
    }

    /** Adds an operation whose recorded sums the shard gets from this rebuild, or has in a gap. */
    void addOperation(RecordedOperation recorded) {
        newPositions.add(recorded.position());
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
     * Returns the replays of the whole history of the items of {@code request}. Replaces all other calls.
     *
     * @param reconciledPosition the shard's sums lack the operations after it
     */
    Map<Long, ItemReplay> loadReplays(RecordedOperation request, List<MergedRange> ranges, long reconciledPosition)
            throws IOException {
        addReplays(request, 0);
        if (!replayByKey.isEmpty()) {
            ranges.forEach(range -> addGap(range, range));
            readPrunedCounts();
            readOperations(position -> position > reconciledPosition);
        }
        return replayByKey;
    }

    private void addRevisedOriginals(RecordedOperation recorded) {
        if (recorded.request().operation() instanceof Operation.VoidSale(Identity original)
                && recorded.stock().voidedMovement() != null) {
            revisedIdentities.add(original);
        }
        recorded.stock().countedLines().stream()
                .map(StockOutcome.CountedLine::corrects)
                .filter(Objects::nonNull)
                .forEach(revisedIdentities::add);
    }

    private void addReplays(RecordedOperation recorded, long anchor) {
        recorded.getLines().stream().map(Line::itemKey).filter(isOwnKey::test).forEach(key -> {
            replayByKey.computeIfAbsent(key, _ -> new ItemReplay(key, previousOrder, order));
            minAnchor = Math.min(minAnchor, anchor);
        });
    }

    private void readOperations(LongPredicate isNewPosition) throws IOException {
        history.scanOperations(
                minAnchor - 1,
                recorded -> streamReplays(recorded)
                        .forEach(replay -> replay.addOperation(recorded, isNewPosition.test(recorded.position()))));
        if (replayByKey.values().stream().anyMatch(ItemReplay::needsOpenOrders)) {
            for (BlockHeader header : history.storage().readHeaders(history.extents())) {
                if (header.getIsPruned()) {
                    replayByKey.values().forEach(replay -> replay.addPrunedOrders(header));
                }
            }
            history.scanOperations(0, recorded -> {
                if (OpenOrders.isOrder(recorded.request().operation()) || OpenOrders.isOrder(recorded.voidedSale())) {
                    streamReplays(recorded)
                            .forEach(replay -> replay.addOrderEvent(recorded, isNewPosition.test(recorded.position())));
                }
            });
        }
    }

    private Stream<ItemReplay> streamReplays(RecordedOperation recorded) {
        return recorded.getLines().stream().map(Line::itemKey).distinct().flatMap(key -> findReplay(key).stream());
    }

    List<Long> listKeys() {
        return List.copyOf(replayByKey.keySet());
    }

    /** Adds a range before and after this rebuild. Must follow the last {@link #addOperation}. */
    void addGap(MergedRange before, MergedRange after) {
        long position = before.getLastPosition();
        if (!before.getGapSums().equals(after.getGapSums())) {
            minAnchor = Math.min(minAnchor, position);
        }
        KeySumsReader.forEach(
                before.getGapSums(),
                sum -> findReplay(sum.key).ifPresent(replay -> replay.addGapBefore(position, sum)));
        KeySumsReader.forEach(
                after.getGapSums(), sum -> findReplay(sum.key).ifPresent(replay -> replay.addGapAfter(position, sum)));
    }

    /** Returns what the shard must add to the recorded sums. {@code records} are its current ones of {@link #listKeys}. */
    KeySums computeSums(List<StockRecordView> records) throws IOException {
        NetSums sums = new NetSums(isOwnKey);
        if (replayByKey.isEmpty()) {
            return sums.build();
        }
        history.scanIdentities(
                revisedIdentities, revised -> minAnchor = Math.min(minAnchor, order.getReplayAnchor(revised)));
        long uncountedPosition = readPrunedCounts();
        readOperations(newPositions::contains);
        Map<Long, StockRecordView> recordByKey =
                records.stream().collect(Collectors.toMap(StockRecordView::getKey, record -> record));
        replayByKey.forEach((key, replay) -> {
            replay.computeEffects(
                    minAnchor, recordByKey.getOrDefault(key, StockRecordView.getDefaultInstance()), sums::addEffect);
            if (replay.isUncertain(prunedPosition, uncountedPosition)) {
                uncertainItems.add(UncertainItem.newBuilder()
                        .setKey(key)
                        .setPosition(history.getPosition())
                        .build());
            }
        });
        return sums.build();
    }

    /** Returns the items that stay uncertain of {@code earlierItems}, and those of {@link #computeSums}. */
    List<UncertainItem> listUncertainItems(List<UncertainItem> earlierItems) throws IOException {
        return selectUncounted(
                Stream.concat(earlierItems.stream(), uncertainItems.stream()).toList(), history);
    }

    /** Returns the position through which the history has been pruned without its counts. */
    private long readPrunedCounts() throws IOException {
        long uncountedPosition = 0;
        for (BlockHeader header : history.storage().readHeaders(history.extents())) {
            if (header.getIsPruned()) {
                uncountedPosition = Math.max(
                        uncountedPosition,
                        header.hasCountedAfterPosition() ? header.getCountedAfterPosition() : header.getLastPosition());
                header.getPrunedCountsList()
                        .forEach(count -> findReplay(count.getKey()).ifPresent(replay -> replay.addPrunedCount(count)));
            }
        }
        return uncountedPosition;
    }

    private Optional<ItemReplay> findReplay(long key) {
        return Optional.ofNullable(replayByKey.get(key));
    }
}
