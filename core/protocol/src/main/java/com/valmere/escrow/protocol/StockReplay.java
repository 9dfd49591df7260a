package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.StockEffect.Kind;
import com.valmere.escrow.protocol.StockOutcome.CountedLine;
import com.valmere.escrow.protocol.StockRecord.Minima;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one store's operations again, in the order of the calls. It keeps the decisions that the store made when it accepted
 * each: stamps, the count that a line corrects, and which found units are final. It derives all else from {@link StockRecord}.
 */
public final class StockReplay {
    /** A delivery or a write-off, which a void may undo. */
    private record Movement(long position, Map<Long, Minima> minimaByKey) {}

    private static final Movement UNSEEN_MOVEMENT = new Movement(0, Map.of());

    private record Step(long position, RecordedOperation recorded) {}

    private static final Identity ROW_IDENTITY = new Identity(Identity.IMPORT_TILL, 0);

    private final boolean isAfterImport;
    private final LongFunction<StockRecord> recordFactory;
    /** The operations on each item since its last count. An import row may precede them. After an import, only the first. */
    private final Long2ObjectOpenHashMap<List<Step>> stepsByKey = new Long2ObjectOpenHashMap<>();

    private final Long2ObjectOpenHashMap<StockRecord> recordByKey = new Long2ObjectOpenHashMap<>();
    private final Map<Identity, Movement> movementByIdentity = new HashMap<>();
    private final StockTotals totals = new StockTotals();
    private long position;

    /** @param openingBookOfKey returns an item's book before the first operation */
    public StockReplay(LongUnaryOperator openingBookOfKey) {
        this(false, itemKey -> createRecord(itemKey, openingBookOfKey.applyAsLong(itemKey)));
    }

    private StockReplay(boolean isAfterImport, LongFunction<StockRecord> recordFactory) {
        this.isAfterImport = isAfterImport;
        this.position = isAfterImport ? 1 : 0;
        this.recordFactory = recordFactory;
    }

    /**
     * Returns a replay for the operations that follow an import, in which each record starts with a count of 0. That count absorbs
     * the voids of earlier movements, so its difference is minus their sum.
     */
    public static StockReplay createAfterImport() {
        return new StockReplay(true, itemKey -> {
            StockRecord record = createRecord(itemKey, 0);
            record.applyCount(1, ROW_IDENTITY, 0, 0, 0, _ -> {});
            return record;
        });
    }

    private static StockRecord createRecord(long itemKey, long book) {
        return new StockRecord(itemKey, book, book, 0, StockRecord.Details.EMPTY);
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
        return recordByKey.computeIfAbsent(itemKey, _ -> recordFactory.apply(itemKey));
    }

    /** Returns the first operation that has moved {@code itemKey} since its last count, or null if there is none. */
    public @Nullable Identity findFirstOperation(long itemKey) {
        List<Step> steps = stepsByKey.get(itemKey);
        return steps == null ? null : steps.getFirst().recorded().request().identity();
    }

    /** Ignores a count without lines, which only holds the result of {@link #computeRevision}. */
    public void applyOperation(RecordedOperation recorded) {
        position++;
        Step step = new Step(position, recorded);
        for (long key : sumChanges(recorded).keySet()) {
            List<Step> steps = stepsByKey.computeIfAbsent(key, _ -> new ArrayList<>());
            if (steps.isEmpty() || !isAfterImport) {
                steps.add(step);
            }
        }
        switch (recorded.request().operation()) {
            case Operation.Count count -> applyCount(recorded, count);
            case Operation.VoidSale(Identity original)
            when recorded.stock().voidedMovement() != null -> applyVoid(recorded, original);
            case Operation.Delivery _, Operation.WriteOff _ -> {
                Map<Long, Minima> minimaByKey = new HashMap<>();
                recorded.getLines()
                        .forEach(line -> minimaByKey.put(
                                line.itemKey(), getRecord(line.itemKey()).getMinima()));
                movementByIdentity.put(recorded.request().identity(), new Movement(position, minimaByKey));
                applyMovement(recorded);
            }
            default -> applyMovement(recorded);
        }
    }

    private void applyMovement(RecordedOperation recorded) {
        Long2LongLinkedOpenHashMap bookedFound = new Long2LongLinkedOpenHashMap(0);
        for (StockEffect effect : recorded.stock().effects()) {
            if (effect.kind() == Kind.BOOKED_FOUND) {
                bookedFound.addTo(effect.itemKey(), effect.quantity());
            }
        }
        sumChanges(recorded)
                .forEach((key, change) -> getRecord(key).applyMovement(change + bookedFound.get(key), totals));
        for (Line found : recorded.foundLines()) {
            getRecord(found.itemKey())
                    .applyFind(found.quantity(), found.quantity() - bookedFound.get(found.itemKey()), totals);
        }
        copyEffects(recorded, Kind.DELIVERED);
    }

    private void applyVoid(RecordedOperation recorded, Identity original) {
        Movement movement = movementByIdentity.getOrDefault(original, UNSEEN_MOVEMENT);
        sumChanges(recorded).forEach((key, change) -> {
            StockRecord record = getRecord(key);
            Minima before = movement.minimaByKey().getOrDefault(key, record.getMinima());
            record.applyEarlierChange(movement.position(), change, before, totals);
        });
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
            StockRecord.Count original = counted.corrects() == null ? null : record.findCount(counted.corrects());
            if (original != null) {
                record.applyCorrection(original, line.quantity(), totals);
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
        if (laterSteps.isEmpty()) {
            record.applyCount(
                    position, identity, counted.effectiveAtMs(), line.quantity(), counted.laterChange(), totals);
            return;
        }
        StockReplay later = createAfterImport();
        laterSteps.forEach(step -> later.applyOperation(step.recorded()));
        StockRecord laterRecord = later.getRecord(key);
        record.applyCount(
                laterSteps.getFirst().position(),
                identity,
                counted.effectiveAtMs(),
                line.quantity(),
                laterRecord.getBook(),
                totals);
        record.applyLaterOperations(laterRecord, totals);
        later.movementByIdentity.forEach(
                (movementIdentity, movement) -> Objects.requireNonNull(movementByIdentity.get(movementIdentity))
                        .minimaByKey()
                        .put(key, movement.minimaByKey().get(key)));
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
        StockRecord record = getRecord(itemKey);
        record.applyEarlierChange(0, bookChange, new Minima(Long.MAX_VALUE, StockRecord.NO_FIND), totals);
    }

    private void copyEffects(RecordedOperation recorded, Kind kind) {
        recorded.stock().effects().stream()
                .filter(effect -> effect.kind() == kind)
                .forEach(totals);
    }

    private static Long2LongLinkedOpenHashMap sumChanges(RecordedOperation recorded) {
        Long2LongLinkedOpenHashMap changes = new Long2LongLinkedOpenHashMap();
        StockChanges.forEachChange(recorded, changes::addTo);
        return changes;
    }
}
