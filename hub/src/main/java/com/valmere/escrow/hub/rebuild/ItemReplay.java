package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.storage.ArchivedOrders;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.StockRecordView;
import com.valmere.escrow.protocol.DeliveryReason;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.StockEffect.Kind;
import com.valmere.escrow.protocol.StockOutcome;
import com.valmere.escrow.protocol.StockOutcome.CountedLine;
import com.valmere.escrow.protocol.StockRecord;
import com.valmere.escrow.protocol.StockReplay;
import com.valmere.escrow.protocol.StockSums;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.PrunedCount;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replays the end of one item's history at one store twice: as a shard has it, and as it will have it after a rebuild. Used once. */
final class ItemReplay {
    /** Of the operations that stand in for a gap, a run or a pruned count. */
    private static final Identity SUBSTITUTE_IDENTITY = new Identity(Identity.SALVAGE_TILL, 0);

    private final long key;
    private final OperationOrder order;
    private final OperationOrder previousOrder;
    private final LongPredicate isNewPosition;
    private final long minAnchor;
    private final List<RecordedOperation> before = new ArrayList<>();
    private final List<RecordedOperation> after = new ArrayList<>();
    private final List<RecordedOperation> added = new ArrayList<>();

    /** What the rebuild's change of the gaps adds to the sums that a replay recomputes. */
    private final List<StockEffect> gapEffects = new ArrayList<>();

    /** What earlier rebuilds have added to the recorded sums of {@link #before}. */
    private final KeySum revision = new KeySum();

    private boolean isRevised;

    private final ArchivedOrders ordersBefore = new ArchivedOrders();
    private final ArchivedOrders ordersAfter = new ArchivedOrders();

    /** The history shows the open orders only from this anchor on. */
    private long prunedOrderPosition;

    /** Consecutive sales and returns: the sum of their changes, its lowest prefix, and the sum of their recorded draws. */
    private static final class Run {
        final long firstPosition;
        final boolean isNew;
        long change;
        long lowestChange;
        long drawn;

        Run(long firstPosition, boolean isNew) {
            this.firstPosition = firstPosition;
            this.isNew = isNew;
        }
    }

    private @Nullable Run run;
    private int operationCount;

    /**
     * @param previousOrder lacks the pending moves of {@code order}
     * @param isNewPosition whether the shard lacks the operation at a position
     * @param minAnchor the replay covers the operations with this anchor or a later one
     */
    ItemReplay(
            long key, OperationOrder previousOrder, OperationOrder order, LongPredicate isNewPosition, long minAnchor) {
        this.minAnchor = minAnchor;
        this.key = key;
        this.previousOrder = previousOrder;
        this.order = order;
        this.isNewPosition = isNewPosition;
    }

    boolean coversPosition(long position) {
        return position >= minAnchor;
    }

    /** Returns the number of runs and of the calls of {@link #addOperation}. */
    int getOperationCount() {
        return operationCount;
    }

    /** @param part has only this item's lines */
    void addOperation(RecordedOperation part) {
        endRun();
        operationCount++;
        addPart(part, isNewPosition.test(part.position()));
    }

    /** Adds a sale's or a return's {@code change} to the last run if that follows {@code runStart}. Returns 1 if it starts a run, or else 0. */
    int extendRun(long runStart, long position, long change) {
        int oldCount = operationCount;
        boolean isNew = isNewPosition.test(position);
        if (run == null || run.firstPosition <= runStart || run.isNew != isNew) {
            endRun();
            run = new Run(position, isNew);
            operationCount++;
        }
        run.change = Math.addExact(run.change, change);
        run.lowestChange = Math.min(run.lowestChange, run.change);
        return operationCount - oldCount;
    }

    void addRunDrawn(long quantity) {
        Objects.requireNonNull(run).drawn += quantity;
    }

    /** Adds the last run as a sale and a return. Must follow the last {@link #extendRun}. */
    void endRun() {
        if (run == null) {
            return;
        }
        Operation sale = new Operation.Sale(List.of(new Line(key, -run.lowestChange, 0)), 0, 0, 0, null);
        List<StockEffect> effects = run.drawn == 0 ? List.of() : List.of(new StockEffect(key, Kind.DRAWN, run.drawn));
        addPart(createOperation(run.firstPosition, sale).withStock(StockOutcome.ofEffects(effects)), run.isNew);
        if (run.change > run.lowestChange) {
            List<Line> lines = List.of(new Line(key, run.change - run.lowestChange, 0));
            addPart(createOperation(run.firstPosition, new Operation.Return(lines, 0, 0, true, null)), run.isNew);
        }
        run = null;
    }

    private void addPart(RecordedOperation part, boolean isNew) {
        after.add(part);
        (isNew ? added : before).add(part);
    }

    /** Must get the item's orders and their voids by ascending position. It needs no pair that the shard has. */
    void addOrderEvent(RecordedOperation recorded) {
        ordersAfter.addOperation(recorded);
        if (!isNewPosition.test(recorded.position())) {
            ordersBefore.addOperation(recorded);
        }
    }

    /** Must precede {@link #addOrderEvent}. */
    void addPrunedOrders(BlockHeader header) {
        ordersBefore.addPrunedBlock(header, key);
        ordersAfter.addPrunedBlock(header, key);
        prunedOrderPosition = header.getLastOrderPosition();
    }

    /** Returns whether the replay has a salvaged or moved count or find, which needs {@link #addOrderEvent}. */
    boolean needsOpenOrders() {
        return after.stream()
                .filter(recorded -> Generations.isSalvagePosition(recorded.position()) || order.isMoved(recorded))
                .anyMatch(recorded -> !recorded.stock().countedLines().isEmpty()
                        || !recorded.foundLines().isEmpty());
    }

    void addPrunedCount(PrunedCount count) {
        CountedLine line = new CountedLine(count.getDifference(), count.getEffectiveAtMs(), null, 0)
                .withOrdered(count.getOrdered());
        addPart(
                createOperation(
                                count.getPosition(),
                                new Operation.Count(List.of(new Line(key, count.getQuantity(), 0))))
                        .withStock(new StockOutcome(List.of(line), null, List.of())),
                false);
    }

    /** Adds the result of an earlier replay, all of whose operations this one covers. */
    void addRevision(KeySum sum) {
        isRevised = true;
        revision.stockChange += sum.getBookChange();
        revision.openFound += sum.openFound;
        revision.drawn += sum.drawn;
        revision.unfilled += sum.unfilled;
    }

    void addGapBefore(long position, KeySum sum) {
        addGap(before, position, sum, -1);
    }

    void addGapAfter(long position, KeySum sum) {
        addGap(after, position, sum, 1);
    }

    /**
     * Passes on the effects that the shard needs besides the recorded ones of the new operations.
     *
     * @param current the shard's record of the item
     */
    void computeEffects(StockRecordView current, Consumer<StockEffect> effects) {
        sortOperations();
        // An order that an earlier salvage has appended can precede minAnchor, and be unknown to a count after it.
        List<RecordedOperation> revisedAfter = new ArrayList<>(reviseOrdered(after, order, ordersAfter));
        List<RecordedOperation> revisedBefore = new ArrayList<>(reviseOrdered(before, previousOrder, ordersBefore));
        for (List<RecordedOperation> operations : List.of(before, after, added, revisedBefore, revisedAfter)) {
            operations.removeIf(recorded -> order.getReplayAnchor(recorded) < minAnchor);
        }
        Consumer<StockEffect> negated = effect -> effects.accept(effect.withQuantity(-effect.quantity()));
        computeReplayEffects(revisedAfter, current).forEach(effects);
        computeReplayEffects(revisedBefore, current).forEach(negated);
        added.forEach(recorded -> recorded.stock().effects().forEach(negated));
        gapEffects.forEach(negated);
    }

    /** Returns the item's operations in the order of their replay. */
    List<RecordedOperation> listOperations() {
        sortOperations();
        return after;
    }

    /** Returns the record after the first {@code operationCount} of {@link #listOperations}. */
    StockRecord replayPrefix(int operationCount, StockRecordView current) {
        return replayOperations(reviseOrdered(after, order, ordersAfter).subList(0, operationCount), current)
                .getRecord(key);
    }

    /**
     * Returns whether the result of {@link #computeEffects} depends on an order or on operations that the history does not show.
     *
     * @param uncountedPosition the history through it was pruned without its counts
     */
    boolean isUncertain(long prunedPosition, long uncountedPosition) {
        List<RecordedOperation> moved = after.stream()
                .filter(recorded -> order.getReplayAnchor(recorded) < previousOrder.getReplayAnchor(recorded))
                .toList();
        long firstAnchor = Stream.concat(added.stream(), moved.stream())
                .mapToLong(order::getReplayAnchor)
                .min()
                .orElse(Long.MAX_VALUE);
        // A store infers a correction from the absence of movements in its own log, so that may be a count too.
        RecordedOperation lastCount = after.stream()
                .filter(recorded -> recorded.request().operation() instanceof Operation.Count)
                .reduce(null, (_, later) -> later);
        if (lastCount == null) {
            return firstAnchor < uncountedPosition;
        }
        long countAnchor = order.getReplayAnchor(lastCount);
        boolean isCountNew = added.contains(lastCount);
        // The shard has kept no difference of a count from before format version 4.
        boolean revisesEarlierCount = before.stream()
                .anyMatch(recorded -> isCount(recorded)
                        && recorded.stock().isEmpty()
                        && order.getAnchor(recorded.position()) > firstAnchor);
        // The last count is of another branch than the first attempt of a retried operation, or is that attempt itself.
        boolean isMoveConcurrent = !isCountNew
                && moved.stream()
                        .anyMatch(recorded -> after.stream()
                                .anyMatch(other -> (recorded.equals(lastCount) || other.equals(lastCount))
                                        && isOvertaken(other, recorded)));
        return revisesEarlierCount
                || isMoveConcurrent
                || (isCountNew && countAnchor < prunedPosition)
                || (isCountNew ? after : added)
                        .stream()
                                .anyMatch(other -> other.position() != lastCount.position()
                                        && order.areConcurrent(other.position(), lastCount.position()));
    }

    /** Returns whether a pending move puts {@code moved} before {@code other}, which is of another branch of that generation. */
    private boolean isOvertaken(RecordedOperation other, RecordedOperation moved) {
        return Generations.isSameGeneration(order.getReplayAnchor(other), order.getReplayAnchor(moved))
                && order.getReplayAnchor(other) > order.getReplayAnchor(moved)
                && order.getReplayAnchor(other) < previousOrder.getReplayAnchor(moved);
    }

    private void sortOperations() {
        before.sort(previousOrder.createComparator());
        after.sort(order.createComparator());
    }

    private List<RecordedOperation> reviseOrdered(
            List<RecordedOperation> operations, OperationOrder replayOrder, ArchivedOrders finalOrders) {
        return OrderRevision.reviseOrdered(
                key, operations, replayOrder, finalOrders.getQuantity(key), prunedOrderPosition);
    }

    private StockReplay replayOperations(List<RecordedOperation> operations, StockRecordView current) {
        StockReplay replay = new StockReplay(_ -> 0);
        initializeRecord(replay.getRecord(key), current);
        operations.forEach(replay::applyOperation);
        return replay;
    }

    private List<StockEffect> computeReplayEffects(List<RecordedOperation> operations, StockRecordView current) {
        return replayOperations(operations, current).listEffects();
    }

    /** Gives {@code record} the state that precedes the replayed operations. */
    private void initializeRecord(StockRecord record, StockRecordView current) {
        Consumer<StockEffect> ignored = _ -> {};
        long unfilled = current.getUnfilled() - revision.unfilled - sumEffects(before, Kind.OPEN_UNFILLED);
        record.addOpeningSums(0, 0, 0, 0, Math.max(0, unfilled));
        // A count closes the finds in both replays, so only its recorded difference matters then.
        boolean isCounted = before.stream().anyMatch(ItemReplay::isCount);
        long openFound = isCounted
                ? 0
                : Math.max(0, current.getFound() - revision.openFound - sumEffects(before, Kind.OPEN_FOUND));
        long drawn = isCounted && startsFromCount()
                ? findDrawnBeforeCount()
                : Math.max(openFound, current.getDrawn() - revision.drawn - sumEffects(before, Kind.DRAWN));
        record.applyFind(openFound, 0, ignored);
        long finalFound = isCounted ? 0 : Math.max(0, -sumEffects(added, Kind.FOUND_SINCE_COUNT) - openFound);
        record.applyClosedFind(finalFound, ignored);
        record.applyMovement(-drawn - record.getBook(), ignored);
        record.applyMovement(findOpeningBook(current) - record.getBook(), ignored);
    }

    /**
     * Returns whether the state that precedes the replay derives from its first count. A revision outdates the difference that the
     * count has recorded, but the shard's sums serve instead only if every count has recorded its effects.
     */
    private boolean startsFromCount() {
        return !isRevised
                || before.stream()
                        .anyMatch(recorded ->
                                isCount(recorded) && recorded.stock().effects().isEmpty());
    }

    /** Returns what was drawn before the replayed operations, which the first count among them has cleared. */
    private long findDrawnBeforeCount() {
        int countIndex =
                (int) before.stream().takeWhile(recorded -> !isCount(recorded)).count();
        RecordedOperation count = before.get(countIndex);
        if (count.stock().countedLines().isEmpty()
                || count.request().identity().till().equals(Identity.IMPORT_TILL)) {
            return 0;
        }
        long countedBook = count.getLines().getFirst().quantity()
                - count.stock().countedLines().getFirst().ordered();
        return Math.max(0, Math.max(0, -countedBook) - sumEffects(before.subList(0, countIndex + 1), Kind.DRAWN));
    }

    private long findOpeningBook(StockRecordView current) {
        long change = 0;
        boolean startsFromCount = startsFromCount();
        for (RecordedOperation recorded : before) {
            if (startsFromCount && isCount(recorded)) {
                long quantity = recorded.getLines().getFirst().quantity();
                return quantity
                        - change
                        - recorded.stock().countedLines().stream()
                                .mapToLong(line -> line.difference() - line.laterChange() + line.ordered())
                                .sum();
            }
            KeySumsBuilder sums = new KeySumsBuilder();
            StockSums.addOperation(sums, recorded);
            long[] bookChange = {0};
            KeySumsReader.forEach(sums.build(), sum -> bookChange[0] += sum.key == key ? sum.getBookChange() : 0);
            change += bookChange[0];
        }
        return current.getBook() - revision.stockChange - change;
    }

    /** A gap's operations are unknown, so a movement and a find with the same sums stand in for them. */
    private void addGap(List<RecordedOperation> operations, long position, KeySum sum, int sign) {
        long openFound = Math.max(0, sum.openFound);
        long movement = sum.getBookChange() + openFound;
        List<Line> lines = List.of(new Line(key, Math.abs(movement), 0));
        operations.add(createOperation(
                        position,
                        movement < 0
                                ? new Operation.WriteOff(lines, true)
                                : new Operation.Delivery(lines, DeliveryReason.TRANSFER, List.of(), null))
                .withStock(StockOutcome.ofEffects(List.of(new StockEffect(key, Kind.DRAWN, sum.drawn)))));
        gapEffects.add(new StockEffect(key, Kind.DRAWN, sign * sum.drawn));
        if (openFound > 0) {
            List<Line> foundLines = List.of(new Line(key, openFound, 0));
            List<StockEffect> findEffects = Stream.of(Kind.BOOKED_FOUND, Kind.OPEN_FOUND, Kind.FOUND_SINCE_COUNT)
                    .map(kind -> new StockEffect(key, kind, openFound))
                    .toList();
            TillRequest request = new TillRequest(
                    SUBSTITUTE_IDENTITY, new Operation.Sale(foundLines, 0, 0, 0, null, true), null, null);
            operations.add(new RecordedOperation(position, 0, Mode.PARTITIONED, request, null, foundLines)
                    .withStock(StockOutcome.ofEffects(findEffects)));
            findEffects.forEach(effect -> gapEffects.add(effect.withQuantity(sign * openFound)));
        }
    }

    private static RecordedOperation createOperation(long position, Operation operation) {
        return new RecordedOperation(
                position, 0, Mode.PARTITIONED, new TillRequest(SUBSTITUTE_IDENTITY, operation, null, null), null);
    }

    /** Returns false for a correction. */
    private static boolean isCount(RecordedOperation recorded) {
        return recorded.request().operation() instanceof Operation.Count
                && recorded.stock().countedLines().stream().allMatch(line -> line.corrects() == null);
    }

    private static long sumEffects(List<RecordedOperation> operations, Kind kind) {
        return operations.stream()
                .flatMap(recorded -> recorded.stock().effects().stream())
                .filter(effect -> effect.kind() == kind)
                .mapToLong(StockEffect::quantity)
                .sum();
    }
}
