package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.StockEffect.Kind;
import com.valmere.escrow.protocol.StockOutcome.CountedLine;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one store's operations again, in the order of the calls. It keeps the decisions that the store made when it accepted
 * each: stamps, the count that a line corrects, and which found units are final. It derives all else from {@link StockRecord}.
 */
public final class StockReplay {
    private record Step(long position, RecordedOperation recorded) {}

    private final boolean isAfterImport;
    private final LongUnaryOperator openingBookOfKey;
    private final LongPredicate isIncluded;
    /** The operations on each item since its last count. An import row may precede them. After an import, only the first. */
    private final Long2ObjectOpenHashMap<List<Step>> stepsByKey = new Long2ObjectOpenHashMap<>();

    private final Long2ObjectOpenHashMap<StockRecord> recordByKey = new Long2ObjectOpenHashMap<>();
    private final Map<Identity, Long> movementPositionByIdentity = new HashMap<>();
    private final Long2LongOpenHashMap earlierChangeByKey = new Long2LongOpenHashMap();
    private final Long2LongOpenHashMap orderedChangeByKey = new Long2LongOpenHashMap();
    private final StockTotals totals = new StockTotals();
    private long position;

    /** @param openingBookOfKey returns an item's book before the first operation */
    public StockReplay(LongUnaryOperator openingBookOfKey) {
        this(false, openingBookOfKey, _ -> true);
    }

    private StockReplay(boolean isAfterImport, LongUnaryOperator openingBookOfKey, LongPredicate isIncluded) {
        this.isIncluded = isIncluded;
        this.isAfterImport = isAfterImport;
        this.openingBookOfKey = openingBookOfKey;
    }

    /**
     * Returns a replay for the movements that follow an import, whose records {@link StockRecord#insertCount} accepts. It keeps
     * the operations' positions, and ignores the voids and rebookings of earlier movements.
     */
    public static StockReplay createAfterImport() {
        return createAfterImport(_ -> true);
    }

    /** Like {@link #createAfterImport()}, but only the records of the items that {@code isIncluded} accepts are complete. */
    public static StockReplay createAfterImport(LongPredicate isIncluded) {
        return new StockReplay(true, _ -> 0, isIncluded);
    }

    /**
     * Returns what a salvage must add to the recorded effects of the {@code appended} operations, because they precede some that the
     * store recorded without them.
     *
     * @param before the history without {@code appended}, in generation order
     * @param after the history with them, in generation order
     */
    public static List<StockEffect> computeRevision(
            LongUnaryOperator openingBookOfKey,
            Iterable<RecordedOperation> before,
            Iterable<RecordedOperation> after,
            Iterable<RecordedOperation> appended) {
        StockReplay oldReplay = new StockReplay(openingBookOfKey);
        StockReplay newReplay = new StockReplay(openingBookOfKey);
        before.forEach(oldReplay::applyOperation);
        after.forEach(newReplay::applyOperation);
        oldReplay.listEffects().forEach(newReplay.totals::subtractEffect);
        appended.forEach(recorded -> recorded.stock().effects().forEach(newReplay.totals::subtractEffect));
        return newReplay.listEffects();
    }

    /** Returns the totals of the effects so far. */
    public List<StockEffect> listEffects() {
        return totals.listEffects();
    }

    public StockRecord getRecord(long itemKey) {
        return recordByKey.computeIfAbsent(itemKey, _ -> {
            long book = openingBookOfKey.applyAsLong(itemKey);
            return new StockRecord(itemKey, book, book, 0, StockRecord.Details.EMPTY);
        });
    }

    /** Returns how far the ignored voids, and the finds that any void has covered, have moved the store's book after an import. */
    public long getEarlierChange(long itemKey) {
        return earlierChangeByKey.get(itemKey);
    }

    /** Returns how far the operations so far have changed the units of {@code itemKey} in open orders. */
    public long getOrderedChange(long itemKey) {
        return orderedChangeByKey.get(itemKey);
    }

    /** Returns the first operation that has moved {@code itemKey} since its last count, or null if there is none. */
    public @Nullable Identity findFirstOperation(long itemKey) {
        List<Step> steps = stepsByKey.get(itemKey);
        return steps == null ? null : steps.getFirst().recorded().request().identity();
    }

    /** Ignores a count without lines, which only holds the result of {@link #computeRevision}. */
    public void applyOperation(RecordedOperation recorded) {
        applyStep(new Step(isAfterImport ? recorded.position() : ++position, recorded));
    }

    private void applyStep(Step step) {
        RecordedOperation recorded = step.recorded();
        OpenOrders.forEachChange(recorded, orderedChangeByKey::addTo);
        for (long key : sumChanges(recorded).keySet()) {
            List<Step> steps = stepsByKey.computeIfAbsent(key, _ -> new ArrayList<>());
            if (steps.isEmpty() || !isAfterImport) {
                steps.add(step);
            }
        }
        switch (recorded.request().operation()) {
            case Operation.Count count -> applyCount(recorded, count);
            case Operation.VoidSale(Identity original)
            when recorded.stock().voidedMovement() != null -> applyRevision(recorded, original);
            case Operation.Delivery _, Operation.WriteOff _
            when recorded.stock().replaces() != null -> {
                Identity replaces = Objects.requireNonNull(recorded.stock().replaces());
                Long replacedPosition = movementPositionByIdentity.get(replaces);
                if (replacedPosition != null) {
                    movementPositionByIdentity.put(recorded.request().identity(), replacedPosition);
                }
                applyRevision(recorded, replaces);
            }
            case Operation.Delivery _, Operation.WriteOff _ -> {
                movementPositionByIdentity.put(recorded.request().identity(), step.position());
                sumChanges(recorded)
                        .forEach(
                                (key, change) -> getRecord(key).applyVoidableMovement(step.position(), change, totals));
                copyEffects(recorded, Kind.DELIVERED);
            }
            default -> applyMovement(recorded);
        }
    }

    private void applyMovement(RecordedOperation recorded) {
        Long2LongLinkedOpenHashMap bookedFound = new Long2LongLinkedOpenHashMap(0);
        Long2LongOpenHashMap ordered = new Long2LongOpenHashMap(0);
        for (StockEffect effect : recorded.stock().effects()) {
            if (effect.kind() == Kind.BOOKED_FOUND) {
                bookedFound.addTo(effect.itemKey(), effect.quantity());
            } else if (effect.kind() == Kind.ORDERED) {
                ordered.addTo(effect.itemKey(), effect.quantity());
            }
        }
        sumChanges(recorded)
                .forEach((key, change) -> getRecord(key).applyMovement(change + bookedFound.get(key), totals));
        recorded.stock().effects().stream()
                .filter(effect -> effect.kind() == Kind.FILLED)
                .forEach(effect -> getRecord(effect.itemKey()).applyFill(effect.quantity(), totals));
        for (Line found : recorded.foundLines()) {
            StockRecord record = getRecord(found.itemKey());
            // Only a find from before version 4 has no recorded effect.
            if (recorded.stock().isEmpty()) {
                record.applyClosedFind(found.quantity(), totals);
            } else {
                record.applyFind(
                        found.quantity(),
                        found.quantity() - bookedFound.get(found.itemKey()),
                        ordered.get(found.itemKey()),
                        totals);
            }
        }
    }

    /** Applies a void or a rebooking at the position of {@code original}. */
    private void applyRevision(RecordedOperation recorded, Identity original) {
        Long originalPosition = movementPositionByIdentity.get(original);
        sumChanges(recorded).forEach((key, change) -> {
            if (originalPosition == null && isAfterImport) {
                earlierChangeByKey.addTo(key, change);
            } else {
                getRecord(key).applyEarlierChange(Objects.requireNonNullElse(originalPosition, 0L), change, totals);
            }
        });
        recorded.stock().effects().stream()
                .filter(effect -> effect.kind() == Kind.COVERED_FOUND)
                .forEach(effect -> earlierChangeByKey.addTo(effect.itemKey(), -effect.quantity()));
        copyEffects(recorded, Kind.DELIVERED);
        copyEffects(recorded, Kind.WITHDRAWN);
    }

    private void applyCount(RecordedOperation recorded, Operation.Count count) {
        List<CountedLine> countedLines = recorded.stock().countedLines();
        for (int i = 0; i < count.lines().size(); i++) {
            Line line = count.lines().get(i);
            CountedLine counted =
                    countedLines.isEmpty() ? new CountedLine(0, recorded.recordedAtMs(), null, 0) : countedLines.get(i);
            StockRecord record = getRecord(line.itemKey());
            StockHistory.Count original = counted.corrects() == null ? null : record.findCount(counted.corrects());
            if (original != null) {
                record.applyCorrection(original, line.quantity() - counted.ordered(), totals);
            } else if (counted.corrects() != null) {
                keepRecordedCorrection(recorded, line.itemKey());
            } else {
                applyNewCount(recorded.request().identity(), line, counted);
            }
        }
    }

    /** If the replay lacks the operation that an import row precedes, only the row's recorded {@code laterChange} applies. */
    private void applyNewCount(Identity identity, Line line, CountedLine counted) {
        long key = line.itemKey();
        StockRecord record = getRecord(key);
        List<Step> laterSteps = stepsByKey.getOrDefault(key, List.of()).stream()
                .dropWhile(step -> !step.recorded().request().identity().equals(counted.precedes()))
                .toList();
        stepsByKey.remove(key);
        long book = line.quantity() - counted.ordered();
        if (laterSteps.isEmpty()) {
            record.applyCount(
                    new StockHistory.Count(position, identity, counted.effectiveAtMs(), book, counted.ordered()),
                    counted.laterChange(),
                    totals);
            return;
        }
        StockReplay later = createAfterImport();
        laterSteps.forEach(later::applyStep);
        StockRecord laterRecord = later.getRecord(key);
        StockHistory.Count row = new StockHistory.Count(
                laterSteps.getFirst().position(), identity, counted.effectiveAtMs(), book, counted.ordered());
        record.insertCount(row, laterRecord, laterRecord.getUncoveredBook(), totals);
    }

    /** The corrected count precedes the replay, so only the store knew its difference. */
    private void keepRecordedCorrection(RecordedOperation recorded, long itemKey) {
        long bookChange = 0;
        for (StockEffect effect : recorded.stock().effects()) {
            if (effect.itemKey() == itemKey && (effect.kind().hasStamp() || effect.kind() == Kind.WITHDRAWN)) {
                totals.accept(effect);
                bookChange += StockChanges.getCountedChange(effect);
            }
        }
        getRecord(itemKey).applyEarlierChange(0, bookChange, totals);
    }

    private void copyEffects(RecordedOperation recorded, Kind kind) {
        recorded.stock().effects().stream()
                .filter(effect -> effect.kind() == kind)
                .forEach(totals);
    }

    private Long2LongLinkedOpenHashMap sumChanges(RecordedOperation recorded) {
        Long2LongLinkedOpenHashMap changes = new Long2LongLinkedOpenHashMap();
        StockChanges.forEachChange(recorded, (key, change) -> {
            if (isIncluded.test(key)) {
                changes.addTo(key, change);
            }
        });
        return changes;
    }
}
