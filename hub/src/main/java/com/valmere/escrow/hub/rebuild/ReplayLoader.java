package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.storage.OrderEvents;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockChanges;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.StockOutcome.CountedLine;
import com.valmere.escrow.protocol.wire.BlockHeader;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Reads the {@link ItemReplay}s of all shards from a store's history, in memory that does not grow with it. Consecutive sales and
 * returns of an item become one <em>run</em>, and each scan serves only as many items as fit. Blocking; used once.
 */
final class ReplayLoader {
    /** About 100 MB. */
    static final int MAX_OPERATION_COUNT = 400_000;

    /** An empty replay takes the memory of this many operations. */
    private static final int REPLAY_WEIGHT = 8;

    private final ArchivedHistory history;
    private final List<StockRevision> revisions;
    private final int maxOperationCount;
    private final List<Long> keys;

    /** No run continues past one of these positions, because a replay may have another operation there. */
    private final NavigableSet<Long> boundaries = new TreeSet<>();

    private final Set<Long> movedPositions = new HashSet<>();

    /** A replay finds the operation that an import row precedes by its identity. */
    private final Set<Identity> rowSuccessors = new HashSet<>();

    private final long minAnchor;
    private final Long2ObjectLinkedOpenHashMap<ItemReplay> replayByKey = new Long2ObjectLinkedOpenHashMap<>();
    private int maxBatchSize;
    private long operationCount;

    /** {@link #loadReplay} must be called in the order of {@code keys}, which {@code revisions} must cover. */
    ReplayLoader(ArchivedHistory history, List<StockRevision> revisions, List<Long> keys, int maxOperationCount)
            throws IOException {
        this.history = history;
        this.revisions = revisions;
        this.keys = keys;
        this.maxOperationCount = maxOperationCount;
        maxBatchSize = Math.max(1, maxOperationCount / REPLAY_WEIGHT);
        minAnchor = revisions.stream()
                .filter(revision -> !revision.listKeys().isEmpty())
                .mapToLong(StockRevision::getMinAnchor)
                .reduce(Long.MAX_VALUE, Math::min);
        for (StockRevision revision : revisions) {
            boundaries.addAll(revision.listBoundaries());
            movedPositions.addAll(revision.getOrder().getMovedPositions());
        }
        Set<Long> keySet = Set.copyOf(keys);
        history.scanBlocks(
                minAnchor - 1,
                header -> header.getTillsList().stream()
                        .anyMatch(range -> range.getTill().equals(Identity.IMPORT_TILL)),
                recorded -> addRowSuccessors(recorded, keySet));
    }

    /** The result is valid until the next call with another key. */
    ItemReplay loadReplay(long key) throws IOException {
        if (!replayByKey.containsKey(key)) {
            int firstIndex = keys.indexOf(key);
            loadBatch(keys.subList(firstIndex, Math.min(keys.size(), firstIndex + maxBatchSize)));
        }
        return Objects.requireNonNull(replayByKey.get(key));
    }

    private void addRowSuccessors(RecordedOperation recorded, Set<Long> keySet) {
        List<CountedLine> countedLines = recorded.stock().countedLines();
        for (int index = 0; index < countedLines.size(); index++) {
            Identity successor = countedLines.get(index).precedes();
            if (successor != null
                    && keySet.contains(recorded.getLines().get(index).itemKey())) {
                rowSuccessors.add(successor);
            }
        }
    }

    private void loadBatch(List<Long> batchKeys) throws IOException {
        replayByKey.clear();
        operationCount = 0;
        for (long key : batchKeys) {
            revisions.forEach(revision -> revision.createReplay(key).ifPresent(replay -> replayByKey.put(key, replay)));
        }
        for (StockRevision revision : revisions) {
            revision.addShardSums(replayByKey);
        }
        List<BlockHeader> prunedHeaders = history.readPrunedHeaders();
        prunedHeaders.stream()
                .flatMap(header -> header.getPrunedCountsList().stream())
                .filter(count -> replayByKey.containsKey(count.getKey()))
                .forEach(count -> getReplay(count.getKey()).addPrunedCount(count));
        history.scanOperations(minAnchor - 1, this::addOperation);
        replayByKey.values().forEach(ItemReplay::endRun);
        maxBatchSize = Math.min(maxBatchSize, 2 * replayByKey.size());
        readOrders(prunedHeaders);
    }

    private void addOperation(RecordedOperation recorded) {
        long position = recorded.position();
        LongPredicate isCovered =
                key -> replayByKey.containsKey(key) && getReplay(key).coversPosition(position);
        if (isInRun(recorded)) {
            long runStart = Math.max(
                    Generations.getHalfStart(position), Objects.requireNonNullElse(boundaries.lower(position), 0L));
            StockChanges.forEachChange(recorded, (key, change) -> {
                ItemReplay replay = replayByKey.get(key);
                if (replay != null && replay.coversPosition(position)) {
                    operationCount += replay.extendRun(runStart, position, change);
                }
            });
            recorded.stock().effects().stream()
                    .filter(effect -> isCovered.test(effect.itemKey()))
                    .forEach(effect -> getReplay(effect.itemKey()).addRunDrawn(effect.quantity()));
        } else {
            ItemParts.splitOperation(recorded, isCovered, (key, part) -> {
                getReplay(key).addOperation(part);
                operationCount++;
            });
        }
        while (operationCount > maxOperationCount && replayByKey.size() > 1) {
            operationCount -= replayByKey.removeLast().getOperationCount();
        }
    }

    /** Returns whether a replay needs only the sum and the lowest prefix sum of such operations. */
    private boolean isInRun(RecordedOperation recorded) {
        boolean isPlain = switch (recorded.request().operation()) {
            case Operation.Sale sale -> sale.fulfillment().replaces() == null;
            case Operation.Return saleReturn -> saleReturn.restock();
            default -> recorded.voidedSale() != null;
        };
        return isPlain
                && !OpenOrders.isOrderEvent(recorded)
                && recorded.foundLines().isEmpty()
                && recorded.stock().effects().stream().allMatch(effect -> effect.kind() == StockEffect.Kind.DRAWN)
                && !movedPositions.contains(recorded.position())
                && !rowSuccessors.contains(recorded.request().identity());
    }

    private void readOrders(List<BlockHeader> prunedHeaders) throws IOException {
        LongSet orderKeys = new LongOpenHashSet();
        replayByKey.forEach((key, replay) -> {
            if (replay.needsOpenOrders()) {
                orderKeys.add(key);
                prunedHeaders.forEach(replay::addPrunedOrders);
            }
        });
        if (orderKeys.isEmpty()) {
            return;
        }
        Consumer<RecordedOperation> addEvent = recorded -> {
            if (OpenOrders.isOrderEvent(recorded)) {
                ItemParts.splitOperation(
                        recorded,
                        orderKeys::contains,
                        (key, part) -> getReplay(key).addOrderEvent(part));
            }
        };
        long oldPosition =
                revisions.stream().mapToLong(StockRevision::getOldPosition).reduce(Long.MAX_VALUE, Math::min);
        OrderEvents.listUnpairedEvents(history.storage(), history.selectExtents(0, oldPosition))
                .forEach(addEvent);
        history.scanBlocks(oldPosition, header -> header.getOrderEventCount() > 0, addEvent);
    }

    private ItemReplay getReplay(long key) {
        return Objects.requireNonNull(replayByKey.get(key));
    }
}
