package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.OperationMove;
import com.valmere.escrow.hub.wire.StockRecordView;
import com.valmere.escrow.protocol.DeliveryReason;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.StockHistory;
import com.valmere.escrow.protocol.StockOutcome;
import com.valmere.escrow.protocol.StockOutcome.CountedLine;
import com.valmere.escrow.protocol.StockRecord;
import com.valmere.escrow.protocol.StockTotals;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.ReportHashes;
import com.valmere.escrow.protocol.wire.BlockHeader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Derives the stock outcome that a store would have logged with a confirmed request, by applying it to the replayed {@link
 * StockRecord}s. {@link VoidMatcher} derives those of voids. Points and gift cards follow from the request alone. Blocking; used once.
 */
final class ConfirmedRequest {
    /** The outcome depends on state of the store that the history lacks. The message names it, and the remedy. */
    static final class UnderivableException extends Exception {
        private static final long serialVersionUID = 1;

        UnderivableException(String message) {
            super(message);
        }
    }

    private final RecordedOperation request;
    private final List<MergedBranches> shards;
    private final ArchivedHistory history;
    private final OperationOrder order;
    private final Map<Long, StockRecordView> recordByKey = new HashMap<>();

    private final OperationMove move;
    private @Nullable ReplayLoader replays;

    /** {@code records} are the shards' current ones of the items of {@code request}. */
    ConfirmedRequest(
            RecordedOperation request,
            List<MergedBranches> shards,
            List<StockRecordView> records,
            ArchivedHistory history,
            OperationOrder order)
            throws IOException {
        this.request = request;
        this.shards = shards;
        this.history = history;
        this.order = order;
        records.forEach(record -> recordByKey.put(record.getKey(), record));
        move = findMove(request, history, order);
    }

    /**
     * The request has no position in any log, so only its time and the operation that it names relate it to its generation. It is
     * concurrent with every later operation there, so an item whose record depends on this order becomes uncertain.
     */
    static long findPredecessorPosition(RecordedOperation request, ArchivedHistory history, OperationOrder order)
            throws IOException {
        return findLastPredecessor(
                        request,
                        history,
                        order,
                        recorded ->
                                Generations.isSameGeneration(order.getAnchor(recorded.position()), request.position()))
                .map(RecordedOperation::position)
                .orElse(Generations.getGenerationStart(request.position()));
    }

    /** Returns the request's index in the replay. Its position would put it after all salvaged operations with its anchor. */
    static OperationMove findMove(RecordedOperation request, ArchivedHistory history, OperationOrder order)
            throws IOException {
        long generationStart = Generations.getGenerationStart(request.position());
        return findLastPredecessor(
                        request,
                        history,
                        order,
                        recorded -> Generations.isSameGeneration(order.getReplayAnchor(recorded), request.position()))
                .map(predecessor -> order.createMoveAfter(predecessor, request.recordedAtMs()))
                .orElse(OperationMove.newBuilder()
                        .setAnchor(generationStart)
                        .setPredecessorPosition(generationStart)
                        .setRecordedAtMs(request.recordedAtMs())
                        .build());
    }

    private static Optional<RecordedOperation> findLastPredecessor(
            RecordedOperation request,
            ArchivedHistory history,
            OperationOrder order,
            Predicate<RecordedOperation> isCandidate)
            throws IOException {
        Optional<Identity> original = findOriginal(request);
        BinaryOperator<RecordedOperation> selectLater = BinaryOperator.maxBy(order.createComparator());
        AtomicReference<RecordedOperation> last = new AtomicReference<>();
        Consumer<RecordedOperation> addCandidate = recorded -> {
            if ((order.getReplayTimeMs(recorded) <= request.recordedAtMs()
                            || original.equals(Optional.of(recorded.request().identity())))
                    && isCandidate.test(recorded)) {
                last.updateAndGet(previous -> previous == null ? recorded : selectLater.apply(previous, recorded));
            }
        };
        long generationStart = Generations.getGenerationStart(request.position());
        for (Extent extent :
                history.selectExtents(generationStart, Long.MAX_VALUE).reversed()) {
            // Any other operation keeps its position in the replay.
            boolean mayBeReordered = Generations.isSalvagePosition(extent.lastPosition())
                    || Generations.getHalfStart(extent.afterPosition() + 1)
                            != Generations.getHalfStart(extent.lastPosition())
                    || order.getMovedPositions().stream()
                            .anyMatch(
                                    position -> position > extent.afterPosition() && position <= extent.lastPosition());
            RecordedOperation found = last.get();
            if (mayBeReordered
                    || (Generations.isSameGeneration(extent.lastPosition(), generationStart)
                            && (found == null || order.getReplayAnchor(found) <= extent.lastPosition()))) {
                history.storage().openExtent(extent, 0).forEachRemaining(addCandidate);
            }
        }
        return Optional.ofNullable(last.get());
    }

    RecordedOperation deriveOutcome() throws IOException, UnderivableException {
        checkRebooking();
        return switch (request.request().operation()) {
            case Operation.Count count -> request.withStock(deriveCount(count));
            case Operation.Delivery delivery
            when delivery.reason() != DeliveryReason.TRANSFER ->
                request.withStock(StockOutcome.ofEffects(delivery.lines().stream()
                        .map(line -> new StockEffect(line.itemKey(), StockEffect.Kind.DELIVERED, line.quantity()))
                        .toList()));
            case Operation.Sale sale -> {
                checkSale(sale);
                yield request;
            }
            case Operation.VoidSale(Identity original) -> {
                checkVoid(original);
                yield request;
            }
            default -> request;
        };
    }

    private static Optional<Identity> findOriginal(RecordedOperation recorded) {
        return switch (recorded.request().operation()) {
            case Operation.VoidSale(Identity original) -> Optional.of(original);
            case Operation.Count count -> Optional.ofNullable(count.corrects());
            default -> VoidMatcher.findReplacedOrder(recorded);
        };
    }

    private List<Operation> listArchived(Identity identity) throws IOException {
        List<Operation> operations = new ArrayList<>();
        history.scanIdentities(
                Set.of(identity), archived -> operations.add(archived.request().operation()));
        return operations;
    }

    /** The store infers a rebooking from state that the history lacks, and logs a void before an explicit one. */
    private void checkRebooking() throws IOException, UnderivableException {
        Operation operation = request.request().operation();
        if (!(operation instanceof Operation.Delivery || operation instanceof Operation.WriteOff)) {
            return;
        }
        Set<Long> keys = request.getLines().stream().map(Line::itemKey).collect(Collectors.toSet());
        AtomicBoolean mayRebook = new AtomicBoolean(request.stock().replaces() != null);
        Predicate<BlockHeader> isRecent = header -> header.getFirstTimeMs() <= request.recordedAtMs()
                && header.getLastTimeMs() >= request.recordedAtMs() - Limits.CORRECTION_WINDOW_MS;
        history.scanBlocks(Generations.getGenerationStart(request.position()), isRecent, recorded -> {
            long ageMs = request.recordedAtMs() - recorded.recordedAtMs();
            if (operation.getClass().isInstance(recorded.stock().voidedMovement())
                    && ageMs >= 0
                    && ageMs <= Limits.CORRECTION_WINDOW_MS
                    && recorded.getLines().stream().anyMatch(line -> keys.contains(line.itemKey()))) {
                mayRebook.set(true);
            }
        });
        if (mayRebook.get()) {
            throw new UnderivableException(
                    "it has replaces, or follows a void of its items within an hour, so it may be a"
                            + " rebooking. Reject it, and count the items");
        }
    }

    private void checkVoid(Identity original) throws IOException, UnderivableException {
        List<Operation> originals = listArchived(original);
        if (originals.isEmpty()
                && history.storage().readHeaders(history.extents()).stream()
                        .anyMatch(header -> header.getIsPruned() && Block.mayContain(header, original))) {
            throw new UnderivableException("its original may be in pruned history. Reject it, and count the items");
        }
        if (originals.stream()
                .anyMatch(operation -> operation instanceof Operation.Delivery delivery
                        && !delivery.pendingLines().isEmpty())) {
            throw new UnderivableException(
                    "it voids a delivery with pending lines. Reject it, discard the pending lines, and count the items");
        }
    }

    private void checkSale(Operation.Sale sale) throws IOException, UnderivableException {
        Identity replaces = sale.fulfillment().replaces();
        List<Line> creditedLines = List.of();
        if (replaces != null) {
            creditedLines = listArchived(replaces).stream()
                    .filter(OpenOrders::isOrder)
                    .map(replaced -> ((Operation.Sale) replaced).lines())
                    .findFirst()
                    .orElseThrow(() -> new UnderivableException(
                            "the history lacks the order that it replaces. Salvage or confirm that order first"));
        }
        if (!sale.hasGoodsInHand() || isInGap()) {
            return;
        }
        // A find of units that the record covers has the effect of a plain sale.
        Map<Long, Long> quantityByKey = sumQuantities(sale.lines());
        Map<Long, Long> creditByKey = sumQuantities(creditedLines);
        loadReplays();
        for (Map.Entry<Long, Long> entry : quantityByKey.entrySet()) {
            // The void that the store logged before a replacement can be intact.
            boolean isCredited = listEarlierOperations(entry.getKey()).stream()
                    .anyMatch(earlier -> findOriginal(earlier).equals(findOriginal(request)));
            long credit = isCredited ? 0 : creditByKey.getOrDefault(entry.getKey(), 0L);
            if (entry.getValue() - credit
                    > Math.max(0, replayRecord(entry.getKey()).getBook())) {
                throw new UnderivableException(
                        "it has goods_in_hand beyond the store's record, and no log shows whether"
                                + " those units were found or borrowed. Reject it, and send the sale again as a new request");
            }
        }
    }

    /** Keeps the order of {@code lines}. */
    private static Map<Long, Long> sumQuantities(List<Line> lines) {
        return lines.stream().collect(Collectors.toMap(Line::itemKey, Line::quantity, Long::sum, LinkedHashMap::new));
    }

    /** Returns whether a shard has merged the sums that the store reported for the request. */
    private boolean isInGap() {
        int hash = ReportHashes.computeHash(request);
        return shards.stream()
                .flatMap(shard -> MergedRanges.listRanges(shard).stream())
                .anyMatch(range -> range.getGapHashesList().contains(hash));
    }

    private StockOutcome deriveCount(Operation.Count count) throws IOException, UnderivableException {
        loadReplays();
        StockTotals effects = new StockTotals();
        List<CountedLine> countedLines = new ArrayList<>();
        for (Line line : count.lines()) {
            long key = line.itemKey();
            StockRecord record = replayRecord(key);
            Optional<RecordedOperation> corrected = findCorrectedCount(count, key);
            if (corrected.isEmpty()) {
                long ordered = sumOrdered(key);
                Identity identity = request.request().identity();
                long book = line.quantity() - ordered;
                countedLines.add(record.applyCount(
                        new StockHistory.Count(Long.MAX_VALUE, identity, request.recordedAtMs(), book, ordered),
                        0,
                        effects));
                continue;
            }
            CountedLine correctedLine = corrected.get().stock().countedLines().getFirst();
            StockHistory.Count original = record.findCount(Objects.requireNonNullElse(
                    correctedLine.corrects(), corrected.get().request().identity()));
            if (original == null) {
                throw createMissingCountException();
            }
            countedLines.add(record.applyCorrection(original, line.quantity() - correctedLine.ordered(), effects)
                    .withOrdered(correctedLine.ordered()));
        }
        return new StockOutcome(countedLines, null, effects.listEffects());
    }

    private Optional<RecordedOperation> findCorrectedCount(Operation.Count count, long key)
            throws IOException, UnderivableException {
        List<RecordedOperation> earlier = listEarlierOperations(key);
        if (count.corrects() != null) {
            return Optional.of(earlier.reversed().stream()
                    .filter(recorded -> recorded.request().identity().equals(count.corrects())
                            && !recorded.stock().countedLines().isEmpty())
                    .findFirst()
                    .orElseThrow(ConfirmedRequest::createMissingCountException));
        }
        Optional<RecordedOperation> inferred = earlier.reversed().stream()
                .filter(recorded -> !(recorded.request().operation() instanceof Operation.Return saleReturn)
                        || saleReturn.restock())
                .findFirst()
                .filter(last -> count.infersCorrection()
                        && !last.stock().countedLines().isEmpty()
                        && last.stock().countedLines().getFirst().precedes() == null
                        && request.recordedAtMs() - last.recordedAtMs() <= Limits.CORRECTION_WINDOW_MS);
        if (inferred.isPresent()
                && getCurrentRecord(key).getLastAdjustmentMs()
                        > inferred.get().stock().countedLines().getFirst().effectiveAtMs()) {
            throw new UnderivableException("it corrects the previous count only if the store had not heard of a hub"
                    + " adjustment since, which no log shows. Reject it, and count the items again");
        }
        return inferred;
    }

    private static UnderivableException createMissingCountException() {
        return new UnderivableException("the history lacks the count that it corrects. Salvage or confirm that count"
                + " first, or reject this one and count the items again");
    }

    /** Returns the item's units in the orders that were open at the request. A later void has the lines of a pruned one. */
    private long sumOrdered(long key) throws IOException {
        OpenOrders orders = new OpenOrders(List.of());
        listEarlierOperations(key).forEach(orders::applyOperation);
        long ordered = orders.getQuantity(key);
        Set<Identity> unprunedIdentities = new HashSet<>();
        for (RecordedOperation recorded : getReplay(key).listOperations()) {
            unprunedIdentities.add(recorded.request().identity());
            if (order.isEarlier(move, recorded)
                    && recorded.request().operation() instanceof Operation.VoidSale(Identity original)
                    && !unprunedIdentities.contains(original)) {
                ordered -= OrderRevision.sumOrderedChange(key, recorded);
            }
        }
        return ordered;
    }

    private void loadReplays() throws IOException, UnderivableException {
        if (move.getAnchor() < history.findPrunedPosition()) {
            throw new UnderivableException("the history is pruned past its time. Reject it, and count the items");
        }
        List<StockRevision> revisions = new ArrayList<>();
        for (MergedBranches shard : shards) {
            int shardNumber = revisions.size() + 1;
            StockRevision revision =
                    new StockRevision(shard, history, key -> Keys.getShard(key, shards.size()) == shardNumber);
            revision.addRequest(
                    request, move, MergedRanges.listRanges(shard), ShardReconciler.getReconciledPosition(shard));
            revisions.add(revision);
        }
        List<Long> keys =
                request.getLines().stream().map(Line::itemKey).distinct().toList();
        replays = new ReplayLoader(history, revisions, keys, ReplayLoader.MAX_OPERATION_COUNT);
    }

    private StockRecord replayRecord(long key) throws IOException {
        return getReplay(key).replayPrefix(listEarlierOperations(key).size(), getCurrentRecord(key));
    }

    private List<RecordedOperation> listEarlierOperations(long key) throws IOException {
        return getReplay(key).listOperations().stream()
                .filter(recorded -> !order.isEarlier(move, recorded))
                .toList();
    }

    private ItemReplay getReplay(long key) throws IOException {
        return Objects.requireNonNull(replays).loadReplay(key);
    }

    private StockRecordView getCurrentRecord(long key) {
        return recordByKey.getOrDefault(key, StockRecordView.getDefaultInstance());
    }
}
